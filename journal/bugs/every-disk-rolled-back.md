# The old history goes on if every disk is rolled back

Names: upkeep-known11
State: not a bug, but [a documented limit](../../docs/run/backup.md#disk-snapshots-are-not-backups)

## Who found it

An independent tester, which is a model, from a limit in the project's own records. A model checked whether a fix is possible.

## How it showed

With every disk that saw later writes rolled back or emptied, the cluster started, lacked those writes, and gave their versions out again.

## Cause

Nothing is left that knows of the later writes.

## Why it stays

The disks are byte for byte those of a cluster that was stopped at the earlier time, and that one must start. Only a witness outside the cluster could tell them apart. No fix was tried.

## Cost

None.

## Test

`WrongDisksTest.clusterWhoseEveryDiskWasRolledBackIsRefused`, which is expected to fail.
