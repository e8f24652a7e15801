# A recovery set back the hours of an agreement

Names: backup-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

An edit that files had agreed with for longer than `settle_hours` settled in the original cluster, and clashed in the recovered one.

## Cause

Notes hold times of the steady clock, which started over at a recovery.

## Fix

A backup keeps the `horizon` record, with its time and none of its revisions. The layout of a backup is unchanged. Earlier backups lack the record, so their agreements still start over, which keeps an edit for longer.

## Cost

None.

## Test

`BackupTest.recoveryKeepsTheHoursOfAgreementsAndKnownExportsAndLeavesOutRetiredSettings`. Before the fix it failed at the setting, ahead of its check of the time.
