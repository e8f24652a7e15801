# After a rollback, a follower deleted the lost writes, or mixed two histories

Names: r1-ops-1, r1-ops-4
State: fixed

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
