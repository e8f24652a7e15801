# An unreadable file got the refusal of a sound one

Names: try27-5
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A file got `schema_mismatch` or `conflict`. An empty or unreadable one under its key got that too, where the promise is 422.

## Cause

`Uploads.isOfAnotherFile` took any file without a digest for the one that was refused for the table's state, though that one had a digest.

## Fix

It is another file, unless it has the very bytes that were read before.

## Cost

An unreadable file that is sent after its own `same_as` was refused for the table's state gets 422, and not that refusal.

## Test

`RefusedFilesTest.unreadableFileDoesNotGetTheRefusalOfASoundOne`, which failed before the fix.
