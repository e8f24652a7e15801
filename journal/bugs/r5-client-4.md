# Sync called a table current whose source had changed under the same time

Names: r5-client-4, file-that-keeps-its-time-and-length
State: open. It is narrowed to files that keep their length too

## Who found it

An independent tester, which is a model. Another model narrowed it.

## How it showed

A web server sent `Last-Modified` and no `ETag`, and its files all had one time, as in a reproducible image. Sync never loaded a second file, and `--once` exited with 0.

## Cause

The time alone stood for the file, though the same reply showed another length.

## Fix

Where there is no `ETag`, the length counts too. That is as much as nginx's own tags tell.

If the server's headers are the same for two files, only reading all the bytes at each pass can tell them apart. That would break the promise that an unchanged source costs one conditional request, for every sound server. So no fix is known for the rest.

## Cost

After the upgrade, such a source is read once more. That makes no version.

## Test

`SyncWritersTest.fileOfAnotherLengthIsLoadedThoughItKeepsItsTime` fails without the fix. `fileOfTheSameLengthIsLoadedThoughItKeepsItsTime` is expected to fail.
