# A pipe whose writer died at a line's end committed as a whole file

Names: clients-12, siblings-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A dump was killed after 600 of 1,000 rows, and the table lost 400. The documented cure, a pipe through gzip, did the same.

## Cause

The reader gets the very bytes and end of a whole, shorter file. A pipe carries no exit status, and gzip closes its data properly when its own input ends.

## Fix

`upload --from 'COMMAND'` runs the writer itself, with `pipefail`, and commits only if it exits with 0. The Java client has `Csv.ofOutput`. A bare pipe that would replace an existing table needs `--expect-rows` or `--whole`.

The Java half of the script `clients-12` still says WRONG, since it passes `process.getInputStream()` to `Csv.of`. The client gets only the stream, from which no exit status can be had.
Refusing streams that shrink a table would break sound programs, and knowing a process's stream by its class would miss any wrapped one. So that limit stays, and is documented.

## Cost

A job that pipes into an existing table exits with 2 until it is given one of the three.

## Test

`UploadTest.aPipeWhoseWriterDiesAtALinesEndChangesNothing`, which was expected to fail until now, and `RetriesTest.outputOfACommandIsAFileOnlyIfTheCommandEndsWell`.
