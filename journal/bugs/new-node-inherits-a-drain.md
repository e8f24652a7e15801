# After an interrupted removal, the next new node drained for ever

Names: ops5-3
State: fixed

## Who found it

An independent tester, which is a model, on a cluster. Another model fixed it.

## How it showed

`cluster add serve` reused the id, and the node got no copy.

## Cause

Only the last step of `remove` deleted the record `draining/ID`.

## Fix

`add` deletes that record before the node starts.

## Cost

None.

## Test

`ServingChangesTest.newNodeGetsCopiesThoughAnInterruptedRemovalLeftItsIdDraining`, which failed without the fix.
