# A recovery forgot a table's exports

Names: test3-oper-6
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

After a recovery, an unchanged export from before the backup overwrote a merge that had followed it.

## Cause

Backups left out the record by which a table knows its exports.

## Fix

They keep it.

## Cost

A backup has those digests, which outlast a purge.

## Test

`BackupTest.recoveryKeepsTheHoursOfAgreementsAndKnownExportsAndLeavesOutRetiredSettings` failed before the fix.
