# Three empty store nodes beside a marked one take writes

Names: three-empty-stores, the second remainder of ops1-5
State: open

## Who found it

A model, by reading, while it fixed [the case where all are empty](empty-store-adopted.md). A model showed it on a cluster.

## How it showed

Three of four store nodes restarted without their volumes. The cluster went on, and confirmed an edit in each of 16 tables. With the real disks put back all at once, 5 tables were damaged. With them put back one node at a time, all 16 were whole, with their edits.

## Cause

One marked node lets the empty ones heal as lost disks. A write may then lie only on folders that the operator goes on to throw away, which is a second loss of three disks.

## Fix

None. These were worked through, and not built:

- Refusing while three nodes have no mark. So do three that are being added, that start late at a cluster's birth, or that come from 0.1.0, and nothing records which nodes ever had one.
- Refusing only if objects are missing too. Three disks that are really lost look the same. A large cluster that has lost a few objects would then refuse for good, and no command overrides that.

A fix needs a record of the marked nodes and a command that declares a disk lost. The docs now give the safe order.

## Cost

None.

## Test

`EmptyStoresTest.storeIsRefusedWhileAsManyNodesAreEmptyAsAnObjectHasReplicas`, which is expected to fail.
