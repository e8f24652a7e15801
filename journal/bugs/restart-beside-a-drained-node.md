# A rolling restart met an only copy that a drain had left

Names: try23-3
State: fixed

## Who found it

A tester of the fixes of restarts. Testers and fixers are models.

## How it showed

With one of two serving nodes drained, `cluster restart --changed` waited without end for the other to be safe to stop. The tester also read that removing a node with the roles `store` and `serve` could restart the only copy that its own drain leaves, and a test showed that.

## Cause

The refusal looked only at tables that want one copy, or at the holders before the drain.

## Fix

A table is exposed too if no other serving node can take a copy, or if the change leaves one serving node.

## Cost

Those commands now need `--force`.

## Test

`ServingChangesTest.newSettingRestartsNoNodeWhileATableHasOneCopy` with a drain, and `LostNodesTest.storeNodeIsNotRemovedIfTheRestartsWouldFindOneCopy`. Both failed before the fix.
