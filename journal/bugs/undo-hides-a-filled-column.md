# The undo of an added column hid what had been written into it

Names: page-undo-column
State: fixed

## Who found it

A tester of the web page, which is a model. Another model fixed the engine.

## How it showed

A column was added, a colleague filled two of its cells, and the addition was undone. The undo got 200 and promised that later edits stay, but both vanished.

## Cause

The undo of a change of columns only reversed the change, and looked at no row.

## Fix

It gets 409 `conflict` if it would hide a column in which a later edit holds a value, or any column after a later merge. The message advises `remove`, after which an undo takes back the rest of the change.
The committer decides it in the same commit, so no edit can slip in between.

The page's dialog promised only that later edits stay. It now follows each column through the later changes (`column-undo.js`), and says which are removed, come back or are renamed, and when the undo is refused. It undoes nothing if that has changed since it opened.

## Cost

The committer reads the runs of edits since the change, while the table's edits wait. If those have over 4 MiB it refuses unread. It also refuses after a merge that left the column empty, since only the merged rows would tell.

## Test

`MergeOmissionsTest.undoHidesNoColumnThatHasBeenFilledSince` and `addedColumnIsTakenBackIfEditsHaveLeftItEmpty`. The simulation and `ColumnHistoriesTest` demand the refusal, and allow no other. The page's tests are in `swaps.js`.
