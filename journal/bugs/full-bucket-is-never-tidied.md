# A follower deletes nothing from a bucket that refuses every put

Names: full-bucket-is-never-tidied
State: open

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes.

## How it showed

A bucket refused all puts, as one over its quota does, while a row was purged. The follower sent no deletion. It reported the failure, the backup's age grew, and it caught up once puts worked again.

## Cause

Before it deletes, a writer must hold the lock and leave its intent. Both are puts.

## Fix

None was built. Without those two, a deletion that arrives late can remove an object that the next writer has come to need, which would lose a backup to save room. The newest point would keep a row that was purged since in any case.

## Cost

None.

## Test

`BucketVaultTest.bucketThatRefusesEveryPutCanBeTidied` is expected to fail.
