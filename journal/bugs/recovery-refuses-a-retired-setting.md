# A backup with a retired setting could not be recovered on one machine

Names: backup-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`recover` of a backup of 0.1.0 exited with "there is no setting 'bulk_window_kib'".

## Cause

The new cluster got all of the backup's settings, and refuses those that it doesn't know.

## Fix

A setting of the backup whose name or value this release doesn't take is left out, with a remark.

## Cost

None.

## Test

`BackupTest.recoveryKeepsTheHoursOfAgreementsAndKnownExportsAndLeavesOutRetiredSettings`, which failed before the fix.
