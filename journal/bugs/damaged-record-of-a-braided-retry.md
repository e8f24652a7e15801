# A damaged record in a braided retry called a committed upload refused

Names: try27-2
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

The reply to a committed upload of 21 MB was lost, and one bit of a record's number changed in the retry. `almanac upload` ended with exit 5 and `invalid_request`.

## Cause

The refusal of a malformed braid lacked `broken_body`, so the client took it for the key's outcome. [Damaged zstd](damaged-retry-of-a-committed-file.md) had the same mistake.
And a braid with neither a digest nor zstd that broke so was taken for another file, and got 422.

## Fix

The refusal has `"broken_body": true`. A body that is known to have broken gets its own fault, whether or not it has a digest.

## Cost

None.

## Test

`BraidTest.damagedRecordNumberSaysThatTheBodyIsBroken` and `RefusedFilesTest.brokenRetryWithoutADigestIsNotTakenForAnotherFile`. Both failed before the fix.
