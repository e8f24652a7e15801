# A failed recovery could be run again from another fork's backup

Names: recovery-rerun-from-another-fork
State: fixed

## Who found it

An independent tester, which is a model, by reading. Other models showed and fixed it.

## How it showed

The rerun was accepted over the first run's objects. No wrong row was shown, but two forks can give one name to different objects.

## Cause

The mark of an unfinished recovery named only the backup's line.

## Fix

It names the last branch, and a rerun from another is refused until the store is emptied.

## Cost

A rerun from a backup of the same fork also needs an empty store if a cold start lies between the two backups.

## Test

`BackupTest.failedRecoveryRefusesAnotherForkUntilTheStoreIsEmptied`, which fails without the fix.
