# A follower counted points that could not be recovered

Names: recover-2
State: fixed

## Who found it

An independent tester, which is a model. Two testers read the related cases. Another model fixed them.

## How it showed

The `.backup` file of a followed folder was deleted. The follower went on writing steps and said nothing, `almanac_backup_age_seconds` stayed at a second, and `recover` failed.

## Cause

Memory stood in for the target. The follower never looked again at its chain or at an object, and set the age in every round. Of the same kind:

- A bucket's object counted as sound by its size, so a rotten or archived one was reused by every later backup.
- A draft that couldn't be seen counted as published.
- Old points were deleted without a look at the newest, and an hour could keep a step behind a gap in place of a whole point.

## Fix

An `Audit` lists the folder, and holds a file for sound only if this process wrote or read it and its stamp hasn't changed since. It also rereads each file within a day. The age is set only in a round whose audit passed.
After a failed one the follower begins a new chain, and then deletes its own unreadable files. A single backup is audited before and after its file appears. Nothing is deleted until the newest point has passed an audit without it.

Three more leads, all read and none run on the old build, were fixed with it. Steps whose full backups were deleted by hand now go. A quiet cluster's time is saved, so deadlines don't slip in a recovery.
A gap in the steps that is longer than the history counts as a purge. The last two have no test of their own.

## Cost

A backup to a bucket downloads the objects that it reuses. A follower makes three listings a round, and reads at least 128 KiB a second of its own files, counting each as 64 KiB or more. A quiet cluster gets a small step for each round of the cleaner.
Rot that changes no stamp is found within a day, not at once.

## Test

`BackupTargetTest` deletes and damages each kind of file in a folder and a bucket, and verifies the next point that the status counts. `RetentionTest` and `BackupFolderTest` have the smaller cases.
