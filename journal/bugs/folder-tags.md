# Three gaps in the map's record of store folders

Names: try10-1, try10-2, try10-3
State: fixed

## Who found it

A model that tested the fix of [three old stores](three-old-stores.md) on real clusters. Another model fixed them.

## How it showed

- try10-1 (loss): three store nodes healed in other folders under an earlier release. After the upgrade and some edits, the former disks came back at once. They were taken, and every edited table was damaged.
- try10-2 (outage, new with that fix): a store node was replaced under its name, and then its old machine ran again. The successor was ready in 1 of 100 checks, and no log said why.
- try10-3 (outage, new with that fix): after `cluster force` from pointer disks that were older than the store's folders, the store nodes refused, and asked for the folders that they had.

## Cause

- Folders of earlier releases have no standing, so the roll took them for a first start, though the map named others.
- A process enrolled whenever the map named another folder, so the two took the record from each other for ever.
- The older map named the older folders, and any other counted as old.

## Fix

- A folder that isn't the one in the map shows that the first start is over. A folder now saves its tag before the map gets it, so a crash between the two doesn't look like that. A forced folder still saves it afterwards.
- Before a process takes the record from another folder, it has the other store nodes ask who answers under its name. Unless all that get an answer get its own tag, it refuses and says so. A call to itself would not do: an old machine often resolves its own name locally.
- A forced era starts without the record of each store node that has seen swaps which the map lacks. The others keep theirs, so forcing a current map, or with store disks older than the map, loses no protection.

What remains: a store node that is silent during the force keeps its record, and heals as a lost disk does. A former folder that has seen the lost swaps passes too.

## Cost

One more call between witnesses, `relay`, made only when a folder changes. A replaced folder waits until some other store node reaches its node. Store nodes that all come back empty now refuse even if the cluster has no table.

## Test

`EmptyStoresTest`: `replacedDisksWithoutATagOrStandingAreRefusedToo`, `replacedProcessRefusesAndLeavesItsSuccessorAlone` and `forcedOlderMapTakesTheFoldersThatWereEnrolledSince`. `AdmissionTest` has the first rule, in its rows with `u`.
