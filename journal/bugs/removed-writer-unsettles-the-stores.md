# Store nodes kept failing /health after an interrupted removal

Names: try15-3
State: fixed

## Who found it

An independent tester, which is a model, in a fix of the same day. A model fixed it.

## How it showed

The removal of a node that stores and commits was interrupted, and finished with `cluster restart --changed`. While that node still ran, the others were unready for a second in every four.

## Cause

A removed writer records its old list again after each strike. [Leaving nodes](lost-disk-beside-a-leaving-store.md) were followed only while such a list was recorded, so each round began a new comparison. Only `remove` deleted their records.

## Fix

A leaving node is followed for as long as its record is there. Any command that has seen the change end deletes the records.

## Cost

Until an interrupted removal is finished, a store node's restart waits 10 s for a leaving node that was stopped.

## Test

`StoreRemovalTest.finishingAnInterruptedRemovalEndsTheWaitForItsNode`, which fails without the fix. `LeaversTest` watches the readiness that `/health` reports, and fails without the fix too.
