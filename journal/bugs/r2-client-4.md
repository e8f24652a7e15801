# A merge from a pipe whose writer died stored its cut last cell

Names: r2-client-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The writer was killed between two flushes. The merge stored the price `12` for `1250.00`, and exited with 0.

## Cause

The guard of pipes took every merge for safe, since a merge removes no rows that it lacks. That overlooked the line that was cut.

## Fix

A merge of CSV from a pipe, or from Java's `Csv.of(opener)`, is refused if it stops inside a line, unless its caller vouches for it or gives its number of rows. The command line looks inside gzip and zstd. The Java client doesn't, so it refuses such a stream. JSON Lines and Parquet that are cut inside a row were always refused.

A pipe that is cut just at a line's end still merges the lines that came, each of them whole. It is the same bytes as a shorter merge.

## Cost

A job whose last line has no line break needs one, or `--whole`. A Java program that merges compressed CSV from a stream needs `Csv.ofWhole`.

## Test

`RerunTest.aPipeThatStopsInsideALineIsNotMerged` and `ClientOnClusterTest.streamThatStopsInsideALineIsMergedOnlyIfItsCallerVouchesForIt`. Each failed with its part of the fix taken out.
