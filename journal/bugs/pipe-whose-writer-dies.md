# A pipe whose writer died at a line's end committed as a whole file

Names: pipe-whose-writer-dies, clients-12, siblings-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A dump was killed after 600 of 1,000 rows, and the table lost 400. The documented cure, a pipe through gzip, did the same.

## Cause

The reader gets the very bytes and end of a whole, shorter file. A pipe carries no exit status, and gzip closes its data properly when its own input ends.

## Fix

`upload --from 'COMMAND'` runs the writer itself, with `pipefail`, and commits only if it exits with 0. The Java client has `Csv.ofOutput`. A bare pipe that would replace an existing table needs `--expect-rows` or `--whole`.

The Java client's `Csv.of(opener)` at first kept the bug, which was called a limit. Another model gave it the same rule: it replaces a table that exists only with `expectRows`, and `Csv.ofWhole` vouches for a stream. That holds for parts too.

## Cost

A job that pipes into an existing table exits with 2 until it is given one of the three. A Java program that streams into one is refused until it changes likewise.

## Test

`UploadTest.aPipeWhoseWriterDiesAtALinesEndChangesNothing`, which was expected to fail until now, and `RetriesTest.outputOfACommandIsAFileOnlyIfTheCommandEndsWell`. For Java, `ClientOnClusterTest.streamReplacesATableThatExistsOnlyIfItsCallerVouchesForIt`. Each failed with its part of the fix taken out.
