# A forced start from a restored or long replaced disk can damage tables

Names: restored-pointer-disk-names-deleted-files
State: open at level 6, and in the cases under "What is left". The rest is fixed

## Who found it

A tester, which is a model, named it as the rest of [test-oper-2](forced-start-loses-a-purge.md). Another model fixed it.

## How it shows

The forced pointer node's disk was put back from a copy, or the node was replaced by a spare, or it has been away for over a day. A table that was purged since, or replaced more often than `history_uploads`, or whose version has left the history, gets `table_damaged`.

## Cause

The cleaner waits only for disks that it can know of. It can't keep files for every copy that anyone has made, since a purge must erase them.

## Fix

The start goes forward instead. Before the cleaner deletes a data file, expired history or purged rows, it saves the whole map in the store. A forced start takes that map if it is later than the log. [The journal](../forced-start.md#older-disks) has the options.

On real processes, a disk was copied before a purge and five replaces, and forced 100 s later. On 0.4.0 both tables got `table_damaged`. With the fix both were exact in three runs: with store nodes, with a bucket, and after a spare had taken the vote and every process was killed.
One more run was judged wrong, since its script looked a new edit up without `min_version`. It was right once the script passed that.

## What is left

- Level 6 saves no map, and the first deletion after the upgrade saves the first.
- A store that has no room even in its reserve is cleaned without the map, or it would stay full. It gets the map in the next window.
- If the store has lost the copy, the start goes on from the disk as before.
- By reading: if every node has restarted without its `members` file, and no map lies on the store nodes that the old disk names, the start goes by those.

## Cost

A window of the cleaner that deletes such objects puts the whole map, passes one more barrier of all voters, and lists `map/`. The map has a few hundred bytes for each table. While an erasure is pending beside an upload in parts, every window does so, since a part's record can quote a key. That was not timed with many tables.
A forced start waits until every object has a holder among the store nodes that answer, where a majority was enough.

## Test

In `OlderMapTest`: `diskThatWasPutBackFromACopyGoesOnFromWhatTheCleanerWentBy`, `startFromACopyOfAnyAgeGivesAVersionThatTheTableHadSince`, `nothingIsDeletedBeforeTheStoreHasTheMap` and `mapOfManyPiecesCountsOnlyWhileItHasThemAll`.
`PointerRecoveryTest.forcedStartGoesOnFromTheStoresMapAmongItsOwnVoters` has real members.
`OlderMapTest.diskThatWasPutBackDamagesNoTableThoughTheStoreHadNoRoomForTheMap` is expected to fail, and stands for all cases without a map.
