# `backup --keep` deleted another cluster's backup of 0.1.0

Names: try3-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Two clusters shared a folder. After one was upgraded, its `backup --keep 1` deleted the other's backup of 0.1.0.

## Cause

The fix of backup-1 told a recovered cluster by a record that 0.1.0 never wrote, and no longer asked the lineage, which knows the jump of a recovery.
The tester's script was lost, so this cause was found by reading.

## Fix

Such a backup is the cluster's own only if its revision lies before the upgrade, with no jump in between. A tenant that was made again counts only if that came after the backup.

## Cost

None.

## Test

Three in `OwnershipTest`, which failed before the fix.
