# Three empty store nodes beside a marked one take writes

Names: three-empty-stores, the second remainder of ops1-5
State: fixed, and later for [folders that an earlier release had opened](r2-vlate-1.md) too

## Who found it

A model, by reading, while it fixed [the case where all are empty](empty-store-adopted.md). A model showed it on a cluster, and another fixed it.

## How it showed

Three of four store nodes restarted without their volumes. The cluster went on, and confirmed an edit in each of 16 tables. With the real disks put back all at once, 5 tables were damaged. With them put back one node at a time, all 16 were whole, with their edits.

## Cause

One marked node lets the empty ones heal as lost disks. A write may then lie only on folders that the operator goes on to throw away, which is a second loss of three disks.

## Fix

An empty store node asks all the others before it takes a mark, and so before any put (`Admission`). It goes on only if the nodes that hold their share include a replica of every object. Silent nodes, another cluster's disks and nodes that are still healing don't count. `cluster force --store` declares a disk lost.

An earlier attempt stopped at telling lost disks from a first start, which seemed to need a record of the marked nodes. One bit in each folder is enough: a node is `settled` once it has seen all store nodes marked, or has healed. Until some node is, the store is at its first start, and an empty node needs only an answer from all the others, as the check of an unmarked store already did.

Readiness alone can't stand for "healed": a node also gets ready by copying from empty peers.

What remains:

- [Disks that were replaced in turn, and come back together](three-old-stores.md), which has since been fixed.
- Until the first node had settled, empty nodes were admitted as before. In a new cluster the folders' tags have closed that, since a node takes no write before the map names its folder. A third model showed it at the first start after an upgrade from 0.1.0: three empty nodes of four took writes, and the real disks were then refused. A node now notes a folder that it finds unused, so that a used one without a standing counts as `INHERITED`, and shows that the first start is over.

## Cost

Three disks that are really lost need the operator. So does a node that is added while two others are empty, or three that are added at once by editing cluster.json. An empty node waits, with its other roles, while two more are down or healing. A store folder has up to two more empty files, and a witness's answer one more field.

## Test

`EmptyStoresTest.storeIsRefusedWhileAsManyNodesAreEmptyAsAnObjectHasReplicas` failed before the fix. Two more there cover the command and disks that are lost in turn, and `AdmissionTest` the rule. Its rows with `i` are the upgrade.
