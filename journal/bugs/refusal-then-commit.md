# One idempotency key got a refusal and then a commit

Names: leads-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file for a table that didn't exist yet got 400 `duplicate_key`, since a new table is keyed by its first column. Someone made the table with another key, and the same request under the same
idempotency key committed. After a replace or a drop, such a retry got 409 in place of its first refusal.

## Cause

A refusal that blames the file leaves the idempotency key free, so that a mended file can follow. But whether a file is at fault depends on the table's key and columns.

## Fix

Such a refusal is kept beside the base that the key binds. Once the table has been made, replaced, restored or dropped after that base, the same request gets the refusal again.
Until then the file is judged anew, by the same key and columns. Making every refusal final was dropped: a file that breaks off has no digest, so a mended one would always have got the old refusal.

## Cost

The `Opened` record of an outcome has one more field, and a purge takes the texts out of it. After such a change of the table, a mended file under the old key gets 422 (at first the old refusal,
if the first file was not read to its end: see refusals-of-parts-and-mended-files.md). Only the key's last such refusal is kept, and earlier builds kept none.

## Test

`EarlyUploadsTest.refusalThatRestedOnTheKeyColumnStaysTheOutcome`, which failed before the fix.
