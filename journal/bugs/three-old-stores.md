# Store disks that were replaced in turn come back together

Names: three-old-stores
State: open

## Who found it

A model, by reading, while it fixed [three empty nodes at once](three-empty-stores.md).

## How it showed

Three of four store nodes restart without their volumes one after another, as in a rolling restart with a broken mount, and each heals. With the real disks put back all at once, the cluster starts without a refusal. Objects that were since put on those three nodes alone are then gone. The test shows the start; the loss is inferred from the earlier bug.

## Cause

Each step looks like a lost disk, which must heal without an operator. The return is a rollback of all three replicas, and a node can't tell that its disk is old. With two disks, only puts that had not reached their third replica are at risk.

## Fix

None was built. The writes can't be refused, but the return could be: give each folder an id, have the peers remember the latest, and count a replaced folder as empty in `Admission`. That must also hold back nodes that have a mark, and it saves the writes only if the stand-in folders still exist.

## Cost

None.

## Test

`EmptyStoresTest.storeIsRefusedWhenThreeReplacedDisksComeBackAtOnce`, which is expected to fail.
