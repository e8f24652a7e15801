# A rebase of wide, patched rows ended committers and builders

Names: uploads-4, uploads-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A table had 2,500 rows of 100 KB, each with a small patch. A file of 36 KB ended both committers with `OutOfMemoryError`. With rows of 200 KB, a dry run ended the builder.

## Cause

A rebase was sized by the bytes of its entries. Its report and its notes hold whole rows, and all of a partition's were in memory at once.

## Fix

A round counts what it writes. The committer stops at 8 MiB and leaves the work to the builder. After ten rounds it goes up to 32 MiB, and past that the upload gets 429.
A builder whose partition passes 16 MiB repeats the round with four times the partitions, of at most 8 MiB each, until they fit or there is one for each entry.
Slices also allow for the average width of the rows in keyed files. Sizing partitions by that average alone was not built, since a few wide rows among many narrow ones defeat it.

## Cost

A round over wide rows is begun several times. What a given-up attempt saved stays until the upload's other runs go. A message between nodes has a new field.
Many such uploads at once [share a bound](work-of-many-uploads-at-once.md).

## Test

`BoundedUploadsTest.smallFileOverWidePatchedRowsIsRebasedByABuilderInParts` and `dryRunOverWidePatchedRowsIsRebasedInParts`. Both failed before the fix, with a report of 20 MB in one file.
No test reaches the committer's refusal after ten rounds.
