# Store disks that were replaced in turn come back together

Names: three-old-stores
State: fixed. [The last second](three-stores-lose-their-last-second.md) was fixed later

## Who found it

A model, by reading, while it fixed [three empty nodes at once](three-empty-stores.md). Another model showed it on a cluster, and fixed it.

## How it showed

Three of four store nodes restarted without their volumes one after another, as in a rolling restart with a broken mount, and each healed. An edit was confirmed in each of 16 tables. With the real disks put back all at once, the cluster started without a refusal, and 2 tables were damaged.

## Cause

Each step looks like a lost disk, which must heal without an operator. The return is a rollback of all three replicas, and a node couldn't tell that its disk was old.

## Fix

Each store folder has a random tag, and the map names the one that each node used last (`folder/NODE`). A node with a mark takes no write, feeds no peer and isn't ready until the map names its folder. A folder with another tag counts as empty in `Admission`: it is enrolled and heals only beside a replica of every object, and otherwise the node refuses. One of the stand-in folders is then enough to heal the rest. `cluster force --store` gives them up.

Having the peers remember the tags was dropped: with three store nodes, the default, all of them come back old.

A folder that is enrolled reconciles anew. Before, an empty node that had compared itself with other empty ones was ready as soon as one real disk was back, and so could settle before it had copied that disk. That was read in the code.

What remains: the writes are saved only if a stand-in folder still exists. Two replaced disks at once are admitted as two lost ones are.

A snapshot of the present folder has its tag, so three such rollbacks at once still went unnoticed. A third model gave the tag a stamp, which the node raises at each start and once a second while objects arrive. The folder has each stamp before the map does, so a folder with a lower one counts as replaced.
The stamp is the file's content and not its name, so that a snapshot which is copied over the folder replaces it. A damaged stamp passes, or one flipped bit would stop a cluster with one store node.
On real processes, 96c6bcdd took snapshots of three running nodes. They are now refused, also at their second start, and heal once one later disk is back.

## Cost

After each start a store node takes puts only once it has heard from the pointer service. The map has one more record for each store node, its folder one more empty file, and a witness's answer one more field. A store node that takes objects adds one small sync and one swap a second. A sole store node that is rolled back now needs `cluster force --store`.

## Test

`EmptyStoresTest.storeIsRefusedWhenThreeReplacedDisksComeBackAtOnce`, which was the expected failure, now also with three nodes and with the cure. Two more there cover disks that come back in turn, and the command. `AdmissionTest` has the rule, and `StoreErasTest.folderInDoubtIsOnlyRead` the node that is held back. `EmptyStoresTest.storeIsRefusedWhenThreeDisksAreRolledBackAtOnce` was the expected failure for snapshots, and `snapshotsOfThreeRunningNodesAreRefused` has those of running nodes. `FolderTagTest` has damage to the stamp.
