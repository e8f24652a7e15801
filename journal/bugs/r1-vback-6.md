# A folder of backups that was copied to a bucket took no more

Names: r1-vback-6
State: fixed

## Who found it

An independent tester, which is a model. Another model worked on it.

## How it showed

`backup` called the copied `lock` another program's file.

## Cause

A folder's lock is empty, and `BucketLock` accepted only its own form.

## Fix

It takes an empty one too.

## Test

`BackupTargetTest.emptyLockOfACopiedFolderIsTaken`.
