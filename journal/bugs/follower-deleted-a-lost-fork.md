# After a rollback, a follower deleted the lost writes, or mixed two histories

Names: r1-ops-1, r1-ops-4, follower-deleted-a-lost-fork
State: open. The lost writes are kept now, but so are the purged rows beside them

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

All of a cluster's disks were rolled back. A new follower deleted the old chain's points of that hour, the only ones with the lost writes. A follower that was paused meanwhile went on in its old chain, and left out writes from after the rollback, at an age of 0 s.

## Cause

Tidying took every chain of the cluster's line for its own, whatever fork it ended on. And an operator's mirror of the map saw a rollback only by a lower revision.

## Fix

A chain is tidied only if the newest point holds all of its history. Others are left alone and named. The mirror names its era when it asks for changes, as a node does, and so gets the whole map after any cold start.

## Cost

A follower loads the whole map once after each cold start. A lost fork's files, with any purged rows, stay until the operator deletes its `.backup` files.

## Test

`FollowingBackupTest.followerThatMissesARollbackSavesTheNewForkAndKeepsTheOld`.

## What is still open

A lost fork's files are the only copy of confirmed writes, and nothing ever erases a purged row in them. A model worked through three fixes, and built none:

- Letting the fork expire after `--keep` hours is a small change. But a cluster can't notice that all its disks were rolled back, so an operator who misses it for a day would lose those writes for good. That is worse than the bug.
- Leaving the tables that were purged since out of the fork, as a rescue does, loses their lost writes. And a table that was dropped and purged while the follower was stopped looks like one that only the fork had.
- Erasing only the purged keys is the right fix. It needs the builder's purge to run on a backup's files, and a lasting record of the purged keys, which a second purge must itself erase.

`UpkeepTest.rowThatTheClusterNoLongerHasLeavesALostForkOnceItsHoursHavePassed` shows it, as a known bug.
