# Refused writes to new names left records in the map without limit

Names: guards-known39
State: fixed

## Who found it

The project's own records had it. An independent tester, which is a model, reproduced it. A model fixed it.

## How it showed

Refused writes to 150 names that were never tables left 150 placements, four times the history later.

## Cause

A refusal is the outcome of its idempotency key, and is saved under the name's pointer. The cleaner removed the pointer and the placement only once those outcomes expired. No quota counted such names.

## Fix

The cleaner removes such a name's placement as soon as it has no open upload. The pointer must stay, since a retry is promised its first outcome for a day. So the committer limits such names for each tenant,
in the same way as [its quotas](quotas-of-concurrent-uploads.md), and answers 429 past the limit. Moving the outcomes to one place for each tenant was dropped: every write to every table would have to look there.

## Cost

A new limit. At it, a large upload to a new name gets 429 until the table is created or outcomes expire.

## Test

`HardQuotasTest.refusedWritesToNewNamesHaveALimitThatStopsNoRetryAndNoNewTable` and `refusedUploadToANewNameLeavesOnlyItsOutcomeAndThatUntilItExpires`. The second replaces the expected failure, which wanted the pointer
gone while its outcome was still promised. It wants the placement gone as before, and the pointer once the outcome has expired.
