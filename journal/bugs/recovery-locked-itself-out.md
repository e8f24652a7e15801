# A recovery that failed at its end couldn't be run again

Names: r1-ops-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

On separate machines, `recover` failed while it wrote the pointer nodes' folders. The next run was refused by the store nodes, for having another secret.

## Cause

The secrets were renewed before that step, and the running store nodes had the old ones.

## Fix

They are renewed last. A rerun [puts the earlier secret back](r1-vback-5.md).

## Cost

That file has three more lines. An older one is still read.

## Test

`BackupTest.recoveryThatFailsInItsLastStepsCanBeRunAgainBesideTheSameStoreNodes`.
