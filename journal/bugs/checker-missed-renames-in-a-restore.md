# The checker called a row wrong after a restore across a rename

Names: none
State: fixed. The checker was wrong, and the product right

## Who found it

`FaultRunTest`, in a run of CI. A model traced its record, and another judged the change.

## How it showed

Column `d` was renamed to `e`. A put came while an earlier version was being restored. The row then had the put's empty `e` as its `d`, where the checker wanted the file's value.

## Cause

A restore gives renamed columns their old names back, and later edits follow them. The model knew that only for the undo of an upload. It takes a put of a row in the moment of such a restore to show.

## Fix

`ColumnIds` follows each column through renames, removals, restores and undos. The failed run's record passes with it.

## Cost

None.

## Test

`ColumnIdsTest` has the names. No test replays that record.
