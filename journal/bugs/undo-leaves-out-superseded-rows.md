# The undo of a merge left out the rows that it had superseded

Names: java4-3
State: fixed

## Who found it

An independent tester of 0.4.0, which is a model. Another model fixed it.

## How it showed

A sound merge was open while a wrong one with a shared key committed. The sound one left that key alone. The undo of the wrong one got 200, and the key had a value that both merges had replaced.

## Cause

Superseded rows are dropped before anything is stored, so an undo can't bring them in, and nothing recorded that there were any.

## Fix

The undo gets 409 with `unfit_merges` if a merge that was open across the undone one has left out any superseded row. [The record](../merge-omissions.md) has those versions from level 7.
For earlier merges the undo reads their bases, and is refused if any was overtaken.

## Cost

The record doesn't say which merge superseded a row, so the undo of another merge in the same span is refused too. Before level 7, an undo of a merge reads one base for each later merge, and is refused after 1,000.

## Test

`MergeOmissionsTest.mergeThatHasSupersededAnothersRowsIsNotUndone`, at both levels, and `norIsItIfItWasSavedBeforeTheLevelRose`. The simulation and the checker demand the refusal.
The checker doesn't know the level, so it also accepts a refusal after any merges that overlapped.
