# A file from an earlier version was read by today's column names

Names: old-file-read-by-new-names, edits-met-swapped-rules, export-read-across-a-drop
State: fixed

## Who found it

An independent tester, which is a model, found the first. Another model found the second by reading, and the third with fresh seeds of the simulation.

## How it showed

- After `a` and `b` had swapped names, a replace or a merge with `base=N` and `on_conflict=rebase` put each column's cells into the other. After a removal and an addition under one name, it filled the new column with the removed one's cells.
  With `allow_schema_change`, it took back a later rename or removal.
- An export that was saved as edits after a swap was held to the other column's rule.
- An export that was saved as edits after a drop could be read with one name twice. That failed seed 7001007 of `promisesHoldWhileColumnsChange`. It could not have been committed, since a later step refuses any export from before a drop.

## Cause

A header is read by the names at the upload's opening, and nothing compared those with the names at its declared base.
An upload that is saved as edits recorded no opening if a file or a change of columns had followed its base. Its rules, which are named as at the opening, were then taken for those of the base.
The log of names has no step for a drop, so following it back across one mixes two tables' names.

## Fix

Such a file gets 409 `conflict`, with `ambiguous_columns`. Every upload that is saved as edits records its opening. Names that come out twice are refused before any row is read. [The journal](../old-files-and-new-names.md) has the choices.

## Test

`EarlierNamesTest`. `promisesHoldWhileColumnsChange` has a client that sends old files, and three of its six fixed seeds fail without the refusal.
