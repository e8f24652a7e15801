# `cluster remove` beside dead nodes stopped the last committer, or hung

Names: ops2-4, ops2-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one of two committers down, removing the other succeeded, and all writes failed. With two of four serving nodes dead, removing one of them waited for a load that no node was making.

## Cause

Since lost nodes no longer hold up a change, a dead node counted as one that could take on the role. And the planner took no holder away while a table lacked a copy.

## Fix

A running node is drained only if a running node can take on each of its roles, or with `--force`. A dead holder that is drained goes if the table has a live one.

## Cost

None.

## Test

`LostNodesTest.lastRunningNodeOfARoleIsNotRemoved` and `MovesTest.aDeadNodeThatIsDrainedGoesThoughNoOtherCanTakeItsCopy`, which failed before the fixes.
