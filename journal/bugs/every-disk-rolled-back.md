# The old history goes on if every disk is rolled back

Names: every-disk-rolled-back, upkeep-known11
State: open

## Who found it

An independent tester, which is a model, from a limit in the project's own records. A model checked whether a fix is possible.

## How it showed

With every disk that saw later writes rolled back or emptied, the cluster started, lacked those writes, and gave their versions out again.

## Cause

Nothing is left that knows of the later writes.

## Why it stays

The disks are byte for byte those of a cluster that was stopped at the earlier time, and that one must start. Only a witness outside the cluster could tell them apart. No fix was tried. A second model checked this argument, and found that it holds.

## Cost

None.

## Test

`WrongDisksTest.clusterWhoseEveryDiskWasRolledBackIsRefused`, which is expected to fail.
