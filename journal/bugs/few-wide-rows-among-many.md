# Edits of a few wide rows among many short ones ended a committer

Names: memory-3
State: fixed

## Who found it

A model suspected it by reading. Another model showed it with a script, and fixed it.

## How it showed

A table's differences had 250 rows of 900 KB among a million short ones, and only those were patched. A file of 4 KB ended a committer of 256 MB.

## Cause

A rebase reads the file's rows for a whole slice of edits at once, and sized its slices by the average row. The limit on what it writes came only after that read.

## Fix

A slice counts what it reads of keyed files, and stops at 16 MiB, twice what it is planned for. A committer then leaves the work to the builder, and a builder repeats the round in finer parts, as when there is too much to write.
A page of an upload's report that is worked out again halves its slices likewise. The sample that chooses how clashes are stored is left empty.

## Cost

Such a round is begun several times. An empty sample may mean more notes.

## Test

`BoundedUploadsTest.rebaseStopsReadingASliceWhoseEditedRowsAreFarWiderThanTheAverage`, which fails without the limit. No test reaches it in a report's page or in the sample.
