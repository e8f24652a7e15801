# An edit with a read token could be called "saved or not"

Names: forbidden-edit-called-unknown
State: fixed

## Who found it

A run of the tests on a slow machine. A model fixed it.

## How it showed

`almanac put` with a read token exited with 8, for an open outcome, in place of 6.

## Cause

By reading: a first attempt that is slow is sent again, and the client took any 403 beside an unanswered attempt to say nothing of that one. That holds for an upload, whose rights depend on the table's settings.

## Fix

For an edit, `forbidden` now speaks for all attempts of the call. They share one token, and a token's access never changes.

## Cost

None.

## Test

`RetriesTest.tokenThatMayNotEditHadNoRightAtAnEarlierAttemptEither`, which failed without the fix.
