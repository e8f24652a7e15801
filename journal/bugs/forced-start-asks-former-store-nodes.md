# A forced start from an older disk went by the store nodes of that time

Names: try-forced-4, try-forced-5
State: fixed

## Who found it

A tester, which is a model, as it tried the fix for [restored disks](restored-pointer-disk-names-deleted-files.md). Another model fixed it.

## How it showed

A pointer node was put back from a copy and forced, after `cluster add` or `cluster remove` had changed the store nodes.
If the store had grown, the start could miss the stored map, and a table got `table_damaged`. If most of the old store nodes had been removed, it waited for them for ever.

## Cause

The search for the stored map opened the store under the `members` file of the old folder. The start then took its members from the map that it went on from, which may also be from before the change.

## Fix

`StoreSearch` asks the nodes of cluster.json and of the map for the members that they know, and asks again among any later ones. It counts only nodes of the map's line, and waits until the store nodes that answer include a holder of every object.
It looks for the map under the latest members, and again if a map names later ones. If those have other store nodes than the map, the new era begins with them, and keeps the log's voters.
The question is the one with which nodes already find the pointer service, so no message changed.

The script of try-forced-5 sleeps 25 s after its purge. In a run on a busy machine no map had been saved by then, and the start went on from the disk's rows, which the script calls wrong. It was right in the next run, as was a copy that waits for the map, and one that deletes nothing and expects the disk's rows.

## What is left

If every node has restarted without its `members` file, and no copy of the map lies on the old store nodes, nobody can tell of the change, and the start goes by the disk's store nodes.

## Test

`ForcedStartTest.diskFromBeforeTheStoreMovedGoesOnFromTheStoredMapOnTheNewNode` has real processes.

## Cost

Each attempt at a forced start makes two more calls to every node, and waits up to 5 s for a silent one in each round of them.
