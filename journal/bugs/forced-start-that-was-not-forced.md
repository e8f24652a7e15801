# A forced start was not forced if the other nodes were up first

Names: test3-oper-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Two of three pointer nodes lost their disks and ran on empty folders. The third was forced and started. The cluster gave the lost writes' versions out again, and a revoked token worked. The same happened with no force at all.

## Cause

A force counts only after 2 s, and with nobody absent the cold start came sooner. Only a forced cold start marked its map, so no version jumped and no token was suspended. No node that answered had seen the lost swaps, so none objected.

## Fix

A member that bears a force takes part in no cold start until that counts. And any cold start marks its map as a forced one does if a majority of its log's voters have no log.

## Cost

Such a start suspends the issued tokens and makes the versions jump even if nothing was lost, since nothing can tell.

## Test

`PointerRecoveryTest.startThatMayHaveLostSwapsMarksItsMapThoughNobodyIsAbsent`.
