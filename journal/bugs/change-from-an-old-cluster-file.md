# A change of nodes went ahead from an old cluster.json

Names: stale-cluster-file
State: fixed

## Who found it

A tester, by reading. The tester and the fixer are models.

## How it showed

In a folder whose cluster.json had missed a `cluster add serve`, `cluster remove` was not refused, and had not ended after two minutes. By reading, on separate machines it would have told the operator to copy
a file to every machine that lacks the newer node too.

## Cause

The command checked only that the nodes in its own file were ready.

## Fix

`add` and `remove` refuse if a running node, other than the one that they remove, still reports another digest of cluster.json after 5 s.

## Cost

The operator must first copy the newest file to every machine.

## Test

`ServingChangesTest.changeIsRefusedInAFolderThatMissedTheLastOne`, on real processes. It failed before the fix.
