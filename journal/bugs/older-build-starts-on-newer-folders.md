# 473963f started on folders of format 3

Names: ops2-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After an upgrade and a roll-back of the program, all nodes became ready and confirmed writes. The retry of a saved edit got 422.

## Cause

The format's number was raised only in calls between nodes. Nothing on the disks bore it.

## Fix

Pointer snapshots, store folders and backups take their number from `Versions`, so each later rise reaches them too.

## Cost

473963f can't recover this release's backups.

## Test

`FrozenFormatsTest.clusterStartsOnAnEarlierReleasesFolderAndReadsAllOfIt` checks the marks, and failed before the fix. The tester's script shows the old build refusing them.
