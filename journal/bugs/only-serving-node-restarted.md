# `cluster restart --changed` restarts the only serving node without `--force`

Names: try28-4
State: open

## Who found it

A tester of the fix of try23-3. Testers and fixers are models.

## How it showed

With one serving node and a new setting, about 20 lookups failed, and the command warned only that writes may wait.

## Cause

`Rollout.requireNoOnlyCopyOn` passes over a node that is never safe to stop.

## Fix

None. Without that exception the command could not finish an interrupted change of such a cluster's stores, which the docs promise too. It would have to tell that from a new setting, which was not built.

## Cost

None.

## Test

`ServingChangesTest.newSettingDoesNotRestartTheOnlyServingNode` is expected to fail.
