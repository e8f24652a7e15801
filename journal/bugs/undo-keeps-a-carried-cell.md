# An undo left cells of the file that it took back

Names: undo-keeps-a-carried-cell
State: fixed, but for two rare cases that are told below

## Who found it

A model, by playing fresh seeds. `ColumnHistoriesTest` failed on 3 of 141, and so would have failed about one run of CI in ten.

## How it showed

A merge is opened, a column is added, a bad file is loaded, and the merge commits. An undo of the bad file then succeeded, but the merge's rows kept the bad file's cells in the added column.

## Cause

A merge that lacks a column carries on the cell that its row had. An undo puts the later merges' rows into the returning file whole, as the table has them, so it took the carried cell for the merge's own.
It already refused merges that came while a column was removed, which it tells from the columns' history. That history doesn't show which merges were open when a column was added. The simulation's model had the same rule as the product.

## Fix

The undo is refused with `conflict` and `unfit_merges`, as in the other case, if a later merge's stamp says that it lacked a column, the table had that column at the upload, and the cell differs from the returning file's. A restore still works.

Putting the returning file's cell into the row would have been kinder. But the returning edits are replayed over the rows in the merges' logs, and are stored relative to the last of them, so every logged row and every later round would have had to agree.

## What is left

These are read from the code, and have not been seen. Each needs a merge that stays open across both an added column and a new file.

- If a repeat or a purge has dropped the merge's stamp, after its hours, the undo can't tell and keeps the cell.
- If a still later merge has saved the whole row, the row is right, but an edit that comes back meets the carried cell as a change.

## Test

`ColumnChangesTest.undoLeavesNoCellOfItsFileInAColumnThatALaterMergeLacked`, with the merge before the undo and during it. Both fail without the fix.
`ColumnHistoriesTest` now demands the refusal just where the rows would be wrong, and the right rows elsewhere. The simulation's model allows it after any merge that lacked an older column.
