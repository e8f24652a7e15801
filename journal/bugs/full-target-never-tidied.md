# A follower whose target was full never made room

Names: r2-ops-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

One new file didn't fit. From then on no write was backed up and purged rows stayed, though most of the target was files that `--keep` gives up. A new follower exited.

## Cause

Tidying came only after a point was saved.

## Fix

After three failed rounds, then once a minute, and at once at a start, the follower merges the folder's newest point and deletes what has had its time. It still deletes nothing that the newest point needs.

## Cost

A target that fails for some seconds for another reason may get one more full backup, and steps wait for it.

## Test

`BackupTargetTest.followerMakesRoomInAFullTargetWhileItRunsAndAsItStarts`, which failed without the fix.
