# A file with another charset, under a used key, got 200 and was dropped

Names: core1-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file was sent with the wrong charset in `Content-Type`, and then under the same idempotency key with the right one. The second got the first outcome, and the table kept the garbled text. So did a part.

## Cause

A request's hash had its options and the file's bytes, but not the charset and the format that its headers gave.

## Fix

Both now count, for a replace, a merge, `same_as` and a part. The fingerprint by which an earlier build's outcomes are known still leaves them out, so a retry across the upgrade gets its outcome.

## Cost

None.

## Test

`UploadsTest.sameBytesWithAnotherContentTypeAreAnotherRequest`, which failed before the fix.
