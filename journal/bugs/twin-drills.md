# Two clusters that 0.1.0 recovered on one day look like one

Names: twin-drills
State: fixed

## Who found it

A model, while it fixed [try3-1](keep-deletes-anothers-backup.md).

## How it showed

By reading, and in a unit test. Both were recovered by 0.1.0 within 19 hours, from separate copies of one folder, and now back up into one folder. `recover` takes the later one's backup of 0.1.0
without asking, and the later one's `--keep` deletes the earlier one's backups of 0.1.0.

## Cause

They have the same admin token and the same tenants, and their revisions are less than a jump apart.

## Fix

A model fixed it. A backup of 0.1.0 whose revision shows a recovery has an owner in doubt. `--keep` names it and leaves it alone, and `recover` lists it as a candidate beside any other, unless that was recovered from it.

Two other rules were rejected. Comparing the backup's revision with the version of the cluster's own recovery fails where both recoveries chose one version, as they do soon after an earlier recovery, and `recover` has no
cluster to ask. Doubting every backup of 0.1.0 would bring back backup-1, where erased rows and an admin token stay after any upgrade. So two clusters of 0.1.0 that began as copies of one cluster's disks still look like one.

## Cost

If 0.1.0 recovered a cluster, its operator deletes that release's backups by hand, and until then names the file to recover from.

## Test

`OwnershipTest.drillOfReleaseOneDoesNotOwnTheBackupsOfOneThatWasMadeAnHourEarlier`, `BackupFolderTest.drillOfReleaseOneIsNotTakenForOneThatWasMadeAnHourEarlier` and
`ShelfTest.backupWhoseOwnerIsInDoubtIsSupersededOnlyByWhatWasRecoveredFromIt`.
