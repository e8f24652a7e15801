# A forced folder gave one cluster's store to another

Names: folders-1
State: fixed

## Who found it

A model, by reading. Another model showed it on a cluster, and fixed it.

## How it showed

A cluster of 0.1.0 was upgraded with the store folder of another, which had been through fewer revisions. After `cluster force --store` the map marked that store as its own, so its cleaner was free to delete the other's objects.

## Cause

[A forced folder waived](force-with-every-store-empty.md) the check that a store without a mark holds the map's tables, whatever else it held.

## Fix

It waives that only if the store has no object at all. A store with a mark was never affected.

## Cost

If a store without a mark has kept some of its objects but none of the tables that are tried, its folders must be emptied before a force.

## Test

`InquestTest.forcedFolderGivesNoOtherClustersObjectsToAMap`, which fails without the fix.
