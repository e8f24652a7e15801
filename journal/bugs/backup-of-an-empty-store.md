# A backup took an unmounted store for lost tables

Names: folders-3, backup-of-an-empty-store
State: fixed

## Who found it

A model, by reading, while it fixed [the same for running nodes](empty-listing-ends-erasures.md). Another model showed it on a cluster, and fixed it.

## How it showed

While the store nodes ran without their volumes, `backup --keep 2` called the sound table damaged, and left a backup of no tables as the newest. It deleted nothing. But the next run, with the disks back, counted that one and deleted the whole one before it.

## Cause

Only a process that had seen the store's mark refused to believe a store without one, and a backup never looks at the mark.

## Fix

A backup always expects the mark, since every cluster that runs has one. What a store without it lacks is out of reach, so the backup tries for a minute, fails, and leaves no file. A store that has lost only its mark can still be backed up, as long as no read misses. By the code, a store that doesn't answer was never taken for damaged.

A backup that lacks a table which really was damaged counted among the N of a later `--keep`. That came to keep N whole backups as well, but still deleted the last one with a table that was younger than those, and counted backups
that had lost their files. Now each kept backup that lacks a table also keeps the last one that has it, and only backups whose file is intact and whose objects are there count.

## Cost

On S3, one `HEAD` for each read that misses. A bucket that has lost only its mark may need that put back first, by restarting a committer.

## Test

`EmptyStoresTest.backupTakesNoTableForDamagedThatAnEmptyStoreLacks`, which fails without the fix, and `S3ObjectStoreTest.emptyBucketProvesNoAbsenceToOneWhoExpectsAMark`. `RetentionTest` has the two cases of `--keep`.
