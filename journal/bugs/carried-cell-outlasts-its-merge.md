# A carried cell outlasts its own merge's hours, and its undo

Names: try-merges-1, try-merges-4
State: open

## Who found it

A tester of [an earlier fix](later-merge-ends-a-hold.md), which is a model. That fix brought it, and no release has it.

## How it shows

A merge sets a wrong price, and `merge_hours=0` ends it. The column is removed, the key is merged, and the removal is undone. The wrong price then hides the next file's for 12 hours.
In the same way a merge goes on holding its cell after its undo, and against a replace with `overwrite_merges`. A later file with `overwrite_merges=true` ends the hold.

## Cause

The later merge's stamp takes the column over, and so forgets whose cell it is. The reference model has the same rule.

## What was tried

A model wrote [a fix](../../experiments/carried-cells/stamps.patch), in which a stamp of level 7 notes each carried cell with its own merge's time, and level 6 refuses what would need that. It also corrects the model. It applies to commit f0c75215.
The tester's scripts, its scripted tests and 100 seeds of each of two older stories passed. It was left out for two reasons:

- In 2 of 200 seeds of its new story with edits (771015 and 771099), the model settled an edit that the product held on to, in a column that had been removed. The cause is not known.
- The model doesn't yet allow its refusals at level 6, which the story that raises the level may meet.

To refuse every merge that lacks a shown column would not be enough, since the merges in the first case lack only a removed one.

## Test

`MergeOmissionsTest.endedMergeStandsForNoCarriedCell` and `undoneMergeStandsForNoCarriedCell` are expected to fail.
