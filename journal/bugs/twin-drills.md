# Two clusters that 0.1.0 recovered on one day look like one

Names: twin-drills
State: open

## Who found it

A model, while it fixed [try3-1](keep-deletes-anothers-backup.md).

## How it showed

By reading, and in a unit test. Both were recovered by 0.1.0 within 19 hours, from separate copies of one folder, and now back up into one folder. `recover` takes the later one's backup of 0.1.0
without asking, and the later one's `--keep` deletes the earlier one's backups of 0.1.0.

## Cause

They have the same admin token and the same tenants, and their revisions are less than a jump apart.

## Fix

None. A backup of 0.1.0 records nothing else about its cluster. Never deleting such backups would bring back backup-1, where erased rows and an admin token stay for good after any upgrade.

## Cost

None.

## Test

`OwnershipTest.drillOfReleaseOneDoesNotOwnTheBackupsOfOneThatWasMadeAnHourEarlier`, which is expected to fail.
