# `cluster restart --changed` restarts the only serving node without `--force`

Names: try28-4
State: fixed

## Who found it

A tester of the fix of try23-3. Testers and fixers are models.

## How it showed

With one serving node and a new setting, about 20 lookups failed, and the command warned only that writes may wait.

## Cause

`Rollout.requireNoOnlyCopyOn` passed over a node that is never safe to stop.

## Fix

A change of the stores [no longer restarts nodes](../members.md), so the exception is gone. The cluster refuses the restart before any node stops.

## Cost

None.

## Test

`ServingChangesTest.newSettingDoesNotRestartTheOnlyServingNode` failed before the fix.
