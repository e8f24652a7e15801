# Paused gzipped uploads ended the builder

Names: guards-8
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

300 uploads of 9 KB, each paused inside a line of 6 MB, filled a heap of 1 GB.

## Cause

A gzipped body was charged for its bytes as sent. Only zstd paid for what it unzips to.

## Fix

The parser tells the body of the text that it takes, and a gzipped body charges the first 9 MiB to the tenant. Without room the upload gets 429. Unzipping gzip where zstd is unzipped was dropped, since errors would lose their lines and retries of parts their sums.

## Cost

Fewer large gzipped uploads of one tenant run at once on a builder.

## Test

`SwellingFilesTest.gzippedUploadsThatPauseInALongLineAreChargedForItsText`, which failed before the fix.
