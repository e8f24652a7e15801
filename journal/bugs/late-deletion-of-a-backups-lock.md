# After a late deletion of the lock, a third backup destroyed the only backup

Names: oper4-2
State: fixed

## Who found it

A tester read it from the code, and another showed it on real processes. Both are models, as is the one that fixed it.

## How it showed

Three runs of `backup --keep 1` went to a server without conditional writes. The first one's deletion of `lock` landed between the read and the write of the second one's renewal. The third saw no lock, took the second's new file for a stray, and deleted it after the second had deleted the first backup.

## Cause

All writers used one name for the lock, so a late request of one could touch another's.

## Fix

Each time of holding the lock has its own file in `locks/`, under a name that is used once. A writer puts its file, lists the others, and goes on only if each is gone or stands still for seven seconds. Whether a file stands still is judged by its time of writing too, since a put that arrives twice brings an old text back.
It still takes `lock` as well, because a backup of 0.4.0 may share the prefix. Never deleting `lock` would not have done: a late write of it does the same harm.

## Cost

A renewal takes four requests where it took two, and each check of the lock two where it took one. A writer of 0.4.0 or earlier has only the old lock, and so keeps the bug.

## Test

`BackupTargetTest.lateDeletionOfTheLockLetsNoOtherBackupAtTheFilesOfOneThatRuns`, which failed before the fix.
