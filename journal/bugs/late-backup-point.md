# A killed backup's late file made `recover` refuse the prefix

Names: late-backup-point
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A backup was killed while it put its `.backup` file. The next one deleted its objects as strays, and failed. Then the file arrived. It was the newest, so `recover` and `--verify` of the prefix refused until the next backup.

## Cause

Nothing told that point from one whose folder had been copied in part, and to go back unasked would have turned such a copy into an old cluster.

## Fix

Whoever deletes copies that were never confirmed first writes their names into `generations/abandoned-ID`. A point that names one of them was never reported as complete, so it is passed over with a warning. A full target that refuses the note gets it after the deletion has made room.

An empty note for the whole generation was dropped: a follower's generation can have strays and a good point.

## Cost

Each interrupted backup leaves a small file for good. Once a folder has one, `recover` reads the newest point's own file twice. Where no note could be written, or 0.4.0 deleted the copies, it refuses as before, and names the file to use.

## Test

`BackupTargetTest.pointThatArrivesAfterItsObjectsWereGivenUpIsPassedOver`, which failed before the fix.
