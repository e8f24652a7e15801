# An undo left cells of the file that it took back

Names: undo-keeps-a-carried-cell
State: fixed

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

## What 0.4.0 left

Each case needs a merge that stays open across both an added column and the bad file. A model read the first two from the code, and another showed all three in scripted tests.

| Case | What the undo does | Why |
|---|---|---|
| A repeat has dropped the merge's stamp. That takes the merge's hours, and the 24 in which an earlier merge may be retried | It keeps the bad file's cell | Only the stamp says which columns a merge lacked |
| A still later merge has saved the whole row | An edit that comes back meets the carried cell, and then the whole row's, as changes. If that merge had `on_clash=file`, the edit is lost | The merges' log doesn't say so either, and the last stamp is the whole merge's |
| The same, but the bad file ended the edit and left the cell alone | The same. With the default options the edit stays, and is listed as a clash | `MergeBuilder.trace` logs such a key's row with empty cells in the columns that the merge lacked |

A purge was suspected of dropping the stamp too. It leaves no undo of an earlier upload, so it does no harm.

## Why 0.4.0 left them

They were shown in the last hour before release 0.4.0, when its formats were settled. None of these options was built.

| Option | What stands against it |
|---|---|
| Record the lacking columns in the trail, which lasts as long as an undo can come | It is the whole fix, but changes a stored format, and so needs a level |
| Refuse an undo whenever a stamp is gone and a column was ever added | That refuses ordinary undos after a day of merges and repeats |
| Keep stamps with lacking columns, and refuse a replay over a merge whose base is older than a column | It changes the commit, the compaction of stamps and the replay. A declared base would be refused needlessly, and a node of the preview would still drop the stamps |
| Refuse a merge that lacks a column which a later file has filled | It is a few lines, but the manual says that open uploads follow a change of columns |

## The fix of the rest

A model built the first of those options: [a record of what each merge lacked](../merge-omissions.md), from level 7. The undo asks that in place of the stamp, which ends the first case.
Its replay gives a logged row the cells beneath it in the columns that its merge lacked, which ends the other two. Where an unrecorded merge may have lacked a column, the undo is refused.

## Cost

A base with merges is about 8 bytes larger. Until a cluster's upgrade is finished, and for the merges from before that, some sound undos of a table that has had a column added are refused.

## Test

`ColumnChangesTest.undoLeavesNoCellOfItsFileInAColumnThatALaterMergeLacked`, with the merge before the undo and during it. Both fail without the fix.
`MergeOmissionsTest.undoLeavesNoCarriedCellThoughARepeatHasDroppedTheMergesStamp` and `editThatComesBackMeetsNoChangeInAColumnThatAMergeLacked` have the other three cases, at both levels.
They were expected failures that accepted a refusal or the right row, and now demand one of the two. So do `ColumnHistoriesTest` and the simulation's model, which used to allow any refusal after such a merge.
