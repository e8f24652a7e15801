# A follower deletes nothing from a bucket that refuses every put

Names: full-bucket-is-never-tidied
State: open. Old points are deleted now, but the newest keeps rows that were purged after it

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes.

## How it showed

A bucket refused all puts, as one over its quota does, while a row was purged. The follower sent no deletion. It reported the failure, the backup's age grew, and it caught up once puts worked again.

## Cause

Before it deletes, a writer must hold the lock and leave its intent. Both are puts.

## Fix

Another model made deletions safe whenever they arrive, so they need neither the lock nor a note. See [the design](../backup-names.md).

## Cost

None. The newest point still keeps the rows that were purged after it, until there is room for another.

## Test

`BackupTargetTest.followerTidiesABucketThatRefusesEveryPut`. It replaces a test that asked for the lock in such a bucket, which no writer can get.

## What is still open

A bucket that refuses every put can only lose files. The newest point shares one file among all small tables, so the only request that removes a purged row there removes the only backup of all of them. No fix keeps both promises, and the backup was put first. A model worked through two ways around that, and built neither:

- Deleting the point in order to write it anew leaves no backup for as long as the put is refused, which may be for good.
- Room that is reserved in a spare file is of no use where every put is refused, and another writer to the bucket may take it.

`BackupTargetTest.purgedRowLeavesABucketThatRefusesEveryPut` shows it, as a known bug.
