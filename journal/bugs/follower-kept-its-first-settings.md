# A recovery brought back the settings of the follower's start

Names: recover-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`on_clash` was changed from `file` to `edit` while a backup followed. The recovered cluster had `file` again, and its next file dropped a saved edit.

## Cause

Each step copied the settings of the one before, and those came from the follower's own cluster.json.

## Fix

Reading that file again would not do, since the follower's machine may have an old copy. A committer now writes its settings into the map when it starts, and every backup and step takes them from there.

## Cost

One new record in the map, `settings-in-force`. A setting that was edited in the file, and that no committer has been restarted with, is no longer in a backup.

## Test

`FollowingBackupTest.recoveryHasTheSettingsThatTheClusterLastRanWith`.
