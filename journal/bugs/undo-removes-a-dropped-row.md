# Undo of a cell's edit removed the whole row

Names: conn2-2
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A cell was edited, a file without that row came, and Ctrl+Z removed the row and said "Saved".

## Cause

With no other held cell, Undo sent a lone `clear`, after which the row follows the last file.

## Fix

If the table has moved on since the edit, Undo sends a clear, a patch and a clear in one batch. The patch refuses the batch if the file lacks the row, and the page then saves the old value as an edit. Doing that after every upload was dropped, since it would hold the old value against a file that has a newer one.

## Cost

Such an Undo is three edits in its commit.

## Test

"keeps the row if a file has dropped it before an edit is undone" in `held.js`, which failed before, and its twin for a file that changed the cell.
