# A sound file got the refusal of one that couldn't be unzipped

Names: try19-3
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A truncated gzip file with other columns got `schema_mismatch`. A sound file under its idempotency key got that too, where the promise is 422. So it went with `conflict`.

## Cause

A file that can't be unzipped has no digest, and is known by the length and CRC of what was read. Those were compared only if the refusal blamed the file.

## Fix

Whatever the refusal, the builder reads such a body to its end within the 2 s that it waits for a digest. A refusal that has seen all of its file is only of those bytes (`Uploads.isOfOneFile`).
The start of a body is not enough where the refusal rests on the table: it may have been damaged on its way, and the sound retry would get 422.

## Cost

Such a refusal comes up to 2 s later, if the body is slow.

## Test

`GuardHeadersTest.noOtherFileTakesTheRefusalOfOneThatCannotBeUnzipped`, which failed before the fix.
