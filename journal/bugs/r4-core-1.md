# A new file counted as a repeat if merges hid its changes

Names: r4-core-1, r4-vundo-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A replace with `jug,12` was open while a wrong merge saved `jug,0`. The replace committed as a repeat, so the merge could still be undone. That left the old `jug,10`, and no version had the 12.

## Cause

A replace was compared with the table's file only after the later merges had been put into it. The simulation's model demanded the same.

## Fix

Such a file is a repeat only if it also has its base's rows under the keys that those merges named. Otherwise it is a new file, and the merge's undo gets 409. The model now demands that.

## Cost

The builder reads the named keys at the base, only for a file that would otherwise be a repeat. If that version's file is gone, a true repeat counts as a new file.

## Test

`RepeatsBesideMergesTest.fileWhoseChangesAMergeHidesIsANewOne`, which fails without the fix. Its neighbour holds that true repeats remain.

The first form of the fix missed true repeats in 3 of 120 seeds, since a built file has the merge's row wherever the upload repeats its base's. Those keys now count as equal.
A tester of the fix, also a model, showed on real processes that it missed them beside an added column too (r4-vundo-1). The base's rows are now widened first, and `lastFileIsARepeatThoughAMergeAndAColumnComeMeanwhile` fails without that.

`differenceThatAMergeHidesJustBeforeTheCommitIsANewFile` has the merge come after the builder has judged the file. It fails without the branch in `CatchUp`.
