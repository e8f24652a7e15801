# `cluster add store` hung once a store disk had filled

Names: upkeep-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The command stayed at "Waiting until store-1 is safe to stop", and restarted no node.

## Cause

A full node pauses its repairs, any backlog made every store node unsafe to stop, and only the restarts relieve the full node.

## Fix

A node's own backlog no longer counts against stopping it. A rolling restart goes on, and says so, when the only obstacle is a full node's backlog, or with `--force` any backlog. The full node restarts last, not first: if its share still doesn't fit it stays unready, and by then all others have the new list, so it can be removed.

In 2 of 7 later runs of the script the command then waited for that node, which it would have done for an hour. It now ends with an error once the node has been full for a minute with no progress. `FullStoreWatchTest` has that rule.

A backlog that is left over from a dead peer was not tried. By the code, `--force` now passes it.

## Cost

Writes may wait during those restarts. The status has a new field, `safe_but_for_repairs`.

## Test

`StandInsTest.storeThatLacksObjectsIsTheOnlyOneSafeToStop` covers the status. The command's part has no test in CI: only the tester's script, which needs a small mounted disk, shows it.
