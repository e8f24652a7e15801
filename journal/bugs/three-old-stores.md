# Store disks that were replaced in turn come back together

Names: three-old-stores
State: open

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

What remains: the writes are saved only if a stand-in folder still exists. A snapshot of the present folder has its tag, so three such rollbacks at once go unnoticed, as the README says. So the bug is only narrowed. A fix looks possible and was not tried, for lack of time: the map could note how far each folder has synced, and a folder behind that would count as replaced. Two replaced disks at once are admitted as two lost ones are.

## Cost

After each start a store node takes puts only once it has heard from the pointer service. The map has one more record for each store node, its folder one more empty file, and a witness's answer one more field.

## Test

`EmptyStoresTest.storeIsRefusedWhenThreeReplacedDisksComeBackAtOnce`, which was the expected failure, now also with three nodes and with the cure. Two more there cover disks that come back in turn, and the command. `AdmissionTest` has the rule, and `StoreErasTest.folderInDoubtIsOnlyRead` the node that is held back. `EmptyStoresTest.storeIsRefusedWhenThreeDisksAreRolledBackAtOnce` shows what remains, and is expected to fail.
