# Adding columns to a table of many small edits ended its builder

Names: rights-4
State: fixed

Adding a column no longer rewrites any edit, since columns have ids. See [column ids](../column-ids.md).

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A table of one column had 600,000 puts. One request to add 499 columns ended a builder of 2 GB with `OutOfMemoryError`.

## Cause

The edits were cut into pieces by their stored bytes, but each grew a hundredfold as it got its new cells.

## Fix

Widening and the rounds of a rebase cut their work, and lease their memory, by what the entries become. That holds for a replace with new columns and for an undo too.

## Cost

None to speak of. Such a put still takes four bytes for each added column, and added columns count that toward the quota.

## Test

`AddedColumnsTest.editsThatManyColumnsWidenAreWrittenInPieces`.
