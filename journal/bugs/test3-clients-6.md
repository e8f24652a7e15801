# A read that failed late aborted a later transaction

Names: test3-clients-6
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

A `LOOKUP` waited, and its token was revoked. A `MULTI` that had been opened behind it, under another token, got `EXECABORT`.

## Cause

Every refusal failed whichever transaction was open by then.

## Fix

The refusal of a command that has waited fails none.

## Cost

None.

## Test

`RespTest.readThatFailsLateAbortsNoTransactionThatWasOpenedAfterIt` failed before the fix.
