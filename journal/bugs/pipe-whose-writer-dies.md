# A pipe whose writer dies at a line's end commits as a whole file

Names: clients-12, siblings-6
State: open

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

A dump was killed after 600 of 1,000 rows, and the table lost 400. The documented cure, a pipe through gzip, did the same.

## Cause

The reader gets the very bytes and end of a whole, shorter file. A pipe carries no exit status, and gzip closes its data properly when its own input ends.

## Fix

None is possible in the reader: whatever refuses this input refuses the sound file too. Demanding `--expect-rows` for every pipe would refuse input that the docs accept. The false cure is gone from the docs.

## Cost

None.

## Test

`UploadTest.aPipeWhoseWriterDiesAtALinesEndChangesNothing`, which is expected to fail.
