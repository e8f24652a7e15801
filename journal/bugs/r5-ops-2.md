# A refused `recover` stopped every node of a cluster in use

Names: r5-ops-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A cluster on one machine had lost its pointer disk, and still answered lookups. `recover` was pointed at its folder. It refused, said that the cluster was left as it is, and had stopped all its nodes. Lookups did not come back.

## Cause

Only the store could tell that the cluster was in use. After asking it, the command stopped all of the folder's nodes.

## Fix

After a failure it stops only the nodes that were not running before.

## Cost

None. `recover` still takes no lock, so two runs at once in one folder can make each other fail.

## Test

`BackupTest.refusedRecoveryStopsNoNodeOfAClusterThatHasLostItsPointerDisk`, which fails without the fix.
