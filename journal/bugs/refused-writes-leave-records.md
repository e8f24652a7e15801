# Refused writes to new names leave records in the map

Names: guards-known39
State: open

## Who found it

The project's own records had it. An independent tester, which is a model, reproduced it.

## How it showed

Refused writes to 150 names that were never tables left 150 placements, four times the history later.

## Cause

A refusal is the outcome of its idempotency key, and is saved under the name's pointer. The cleaner removes the pointer and the placement only once those outcomes expire. No quota counts such names.

## What was tried

No fix was built. Deleting the placement early would hide the symptom, but the pointer would stay, and the pointer can't go without forgetting the refusal. A right fix limits such names for each tenant,
or keeps their outcomes in one place.

## Test

`SoftQuotasTest.refusedUploadToANewNameLeavesNoRecordsOnceTheHistoryHasPassed`, which is expected to fail.
