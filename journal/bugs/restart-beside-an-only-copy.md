# `cluster restart --changed` hung halfway if a table had one copy

Names: ops5-2
State: fixed

## Who found it

An independent tester, which is a model, on a cluster. Another model fixed it.

## How it showed

It restarted the other nodes, and then waited for the table's holder to be safe to stop.

## Cause

`--changed` skipped the refusal, since the map may be out of reach while a change is half done, but still waited. `rotate secret` took the same path.

## Fix

Before each restart of a ready node, when the map is in reach, the rollout refuses if a node that is still due holds a table's only copy.

## Cost

Such a restart needs `--force`, as the docs said.

## Test

`ServingChangesTest.newSettingRestartsNoNodeWhileATableHasOneCopy`, which hung without the fix.
