# `backup --keep 1` left erased rows, and 0.1.0's admin token

Names: backup-1, backup-8
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

After a rotation of the admin token or a tenant's deletion, `--keep 1` left the backups of 0.1.0 for good, and said nothing. After `.backup` files were deleted by hand, it left their objects.

## Cause

A backup of 0.1.0 was the cluster's own only if it had the present admin token and every tenant's record byte for byte. Objects were swept only when a backup was deleted too.

## Fix

Such a backup is the cluster's own if its revision lies between the cluster's last recovery and now, each of its tenants was made in the same millisecond as the present one or has been deleted since, and one such time or the token
matches. A new backup's lineage records those that it found, so `recover` orders them too. `--keep` always sweeps, and names the backups that it leaves alone. Exiting with 1 for those was dropped: clusters may share a folder.

## Cost

Every backup reads the headers of the folder's others. With `--keep`, an unreadable backup now gives exit code 1 even when none is due for deletion.

## Test

`BackupTest.keepReplacesABackupOfReleaseOneAfterARotationAndATenantsDeletion` and `keepDeletesTheObjectsOfBackupsThatWereDeletedByHand`. Both failed before the fix.
