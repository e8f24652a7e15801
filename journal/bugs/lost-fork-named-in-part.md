# A follower named only the last step of a lost fork

Names: lost-fork-named-in-part
State: fixed

## Who found it

A tester, which is a model. Another model repeated it on real processes, and fixed it.

## How it showed

After a rollback, the operator deleted the files that the follower named. The fork's other steps stayed with their rows, and `recover` still refused to choose.

## Cause

A chain is left alone as a whole, but only files whose own point lay on the fork were named.

## Fix

It names all of that chain's full backups too. Once they are deleted, the steps go as orphans.

## Cost

None.

## Test

`UpkeepTest.deletingTheFilesThatAFollowerNamesEndsALostFork`.
