# A backup deleted other programs' files

Names: r1-ops-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The target had a folder `objects/` with other files. `backup --follow` deleted them within seconds.

## Cause

Whatever no backup named in that folder counted as needless.

## Fix

Only names of the form that a backup gives are deleted, for drafts too. In a bucket, a file named `lock` that isn't a backup's lock is refused, where it was overwritten.

## Cost

None.

## Test

`BackupTargetTest.otherProgramsFilesInATargetAreLeftAlone`.
