# A row that a purge put back was taken off the count of erased rows twice

Names: r4-erased-row-count
State: fixed

## Who found it

The simulation, with seed 184004096648 of `promisesHoldWhereFeedsMeet`. A model fixed it. It was not shown on real processes.

## How it showed

A replace counted as a repeat, though the table's file lacked a row that a purge had erased.

## Cause

If a deletion is cleared during a purge, the purge puts the row back and lowers the count, but keeps the notes of an erased row. A merge that named the key went by the notes alone, and lowered the count again. So did an undo past such a merge.

## Fix

Both count a key as erased only if the file also lacks its row, as `RebaseRule` does.

## Cost

An undo reads the rows of the merged keys that have such notes. A stored count that is already too low stays so until the next whole file.

## Test

`ErasedRowCountTest`.

Both cases fail without the change and pass with it. The seed then met the first form of [another fix](r4-core-1.md), and passes since that was mended.
