# A sync of 0.3.0-preview sends a bucket's unchanged file again, over later merges

Names: old-sync-beside-the-new
State: open

## Who found it

A tester, which is a model, named it as a lead. Another model ran it.

## How it showed

This release's `almanac sync --once` loaded an object from a mock of S3, and a row was merged into the table. One pass of 0.3.0-preview then committed the same object again, and the row was gone. Further passes of either sent nothing. A URL kept its merged row, and so did the object under the new sync alone.

## Cause

The old sync compares all of the tag's stamp with its own. For a bucket, the new stamp has a digest before those words, and two numbers after them.

## Fix

None was tried. The released program can't change. The new one would have to write the old stamp, and carry the rest in the tag's first word. That changes how every pass decides what to send, and there was no time to test it. The changelog says to stop the old sync first.

## Test

`OlderSyncTest` is expected to fail. It makes the old program's comparison, and doesn't run that program.
