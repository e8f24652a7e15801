# A carried cell outlasted its own merge's hours, and its undo

Names: try-merges-1, try-merges-4
State: fixed

## Who found it

A tester of [an earlier fix](later-merge-ends-a-hold.md), which is a model. That fix brought it, and no release has it. Two other models fixed it.

## How it showed

A merge set a wrong price, and `merge_hours=0` ended it. The column was removed, the key was merged, and the removal was undone. The wrong price then hid the next file's for 12 hours.
In the same way a merge went on holding its cell after its undo, and against a replace with `overwrite_merges`.

## Cause

The later merge's stamp took the column over, and so forgot whose cell it was. The reference model had the same rule.

## Fix

From level 7, a stamp notes each carried cell with its own merge's time. The cell lapses, ends and is undone with that merge. A row of which a replace keeps any cell counts as kept.

Level 6 has no room for that, and refuses what would need it: a merge that would hide another's stamp of a shown cell, the undo of a removal while such a cell may stand, and an undo that would put such a merge over a returning one.
To refuse every merge that lacks a shown column would not have been enough, since the merges in the first case lack only a removed one.

## What held it up

The fix first failed 2 of 200 seeds of its new story. Both were faults of the model in older rules, which no story had reached. In both, the product kept an edit that the model let settle.

| Seed | What the model got wrong |
|---|---|
| 771015 | A value that is saved again keeps what was there before its last agreement. The model forgot that at a merge which came while the column was removed |
| 771099 | A clash that a replace has left alone, beside a standing merge, remembers the value that it clashed with. The model took the cell that the file had when the column came back |

The seeds are those of the story as it was then, which stopped at the first refused undo. Both passed once the model was mended.
About 400 more seeds showed three further faults of the model:

- It denied that a file was a repeat if a column had come back since the file's base and any merge had come too. Only keys that such merges name can hide a change.
- For those keys, it took the column that came back for an empty one at the base.
- It forgot the value from before if the file that took an edit's value over had left the edit alone, and the value was then saved again.

## Cost

A stamp has about 8 more bytes for each carried cell. Until the upgrade is finished, the requests above get 409 `conflict`, and so do some sound undos of a removal.
The undo of a merge that has left the history is refused if a later merge carries a cell on, since nothing then tells whose it is.

## Test

`MergeOmissionsTest.itStandsOnlyForItsOwnHours`, `fileThatOverwritesMergesEndsThatCellAlone` and `undoneMergeStandsForNoCarriedCell`, and two tests of level 6 beside them.
The model keeps each carried cell's own version (`Merges.Row.carried`), and demands the rows and the first two refusals. Two stories of `FeedHistoriesTest` play it, one of them across the rise of the level.
