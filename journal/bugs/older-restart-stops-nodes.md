# After the finish, the older release's `cluster restart` stopped nodes before it refused

Names: older-restart-stops-nodes
State: fixed

## Who found it

A tester, which is a model, on real processes. It also fixed it. The bug reached no release.

## How it showed

The cluster was at level 7. The `cluster restart` of the release that speaks only level 6 stopped an unready node, started it in its own release, and only then said that it was too old. That node could not work.

## Cause

A restart first starts the nodes that are stopped or unready, since the map may be out of reach until then. Only `cluster upgrade` compared the levels before that.

## Fix

Both commands compare them first.

## Cost

One more status from each node for each restart. `almanac up` of the older release still starts stopped nodes, which then refuse.

## Test

`UpgradeTest`, in `assertNoWayBack`.
