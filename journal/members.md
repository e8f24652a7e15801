# Members in the map, and replacing lost nodes

A model designed and built this, and wrote this file.

## The problem

Each node took the members from its own cluster.json, and the command line changed them by rewriting that file and restarting nodes. That
control plane ran outside the simulator and made 30 bugs. A new store node restarted every node. Nothing replaced a lost pointer or store node, so
one ordinary restart later stopped all writes until a person came. [An earlier entry](changing-nodes.md) had three objections to members in the map:
a node needs addresses before it has the map, a member's recovery rests on a fixed list of voters, and the store's majorities would change under running puts.
Each has a section below.

## One record, one reconciler

`Membership` is one record: the nodes, the voters that are wanted, the stores' lists and the retired ids. Each step is a swap of the record that it was planned from.
So two operators, or an old and a new leader, can't combine two steps that are each safe alone.

| Who reconciles | |
|---|---|
| The builder on duty, like the cleaner | A zone may take the only builder with it, and a builder doesn't know the real voters |
| **The pointer leader** | Chosen. It exists whenever a step could be recorded. All pointer nodes keep the clocks, so an election doesn't restart them |

The reconciler's view of who is up only chooses steps. The Raft layer and the store nodes enforce what safety needs, so a wrong view costs copying and nothing else.

## Finding the cluster

cluster.json founds a cluster and is a list of seeds afterwards. A node also saves the last members in its folder, and asks any pointer node about the others.
For a node that its own file names, the file's address wins: ports can still be edited on a stopped cluster, and a node can reach a peer through a relay.
A node publishes its own entry once after each start, which is also how one that was added to a file by hand enters.

The first cold start writes the record, from the founder's file and from what 0.2.0 kept about a change under way. The first plan had the reconciler write it.
That leaves a time in which a node has a map and no members, and every put would have needed a gate. An upgrade is always a cold start, so this way there is no such time.

## Voters (invariant 8)

The voters are in the log, as before, and now in each snapshot too. A cold start asks every pointer node that it can find, takes the most advanced log, and waits for
**that log's** voters. Suppose that a later entry was committed. The first such entry reached a majority of those voters, all of whom are present, and fewer than half have
old disks. So one has a more advanced log, which contradicts the choice. A replaced member's log leads the same way to its successors.

- A log that ends inside a change waits for both sets, and founds with the smaller. Otherwise a newcomer that alone holds the uncommitted entry could found eras that the rest never wait for.
- A sole voter has nobody to contradict its disk, so it waits for the spares too. Growth from one voter is still a cold start whose era leaps.
- A spare runs no Ratis. It enters by the same barrier as a restarted member, so a replaced node that returns is a new member whatever its disk holds.
- A dead voter is removed **before** its successor is added. The usual order is the reverse. Here both orders tolerate no further fault for a moment, but with the dead one gone, a cold start needs no person.
- A forced start now needs half of an even number of voters, which meets each of their majorities. Before, the way out of two voters with one lost was to edit the file.

Shrinking the group when there is no spare would let three voters survive a loss and then a restart. It was left out: five would become three unasked, and tolerate fewer old disks.

## Stores (invariants 5 and 7)

| How to know that nobody puts under the old list | |
|---|---|
| Writers record their list, as [before](store-lists.md) | A zone that takes a store node takes a committer too, and that one never signs off |
| Leases | A clock would decide an outcome |
| **Store nodes fence old epochs** | Chosen. It had been rejected because writes would stop for a whole rollout. Without restarts, the news takes 0.1 s |

1. One swap makes the new list current and keeps the old. Listings, deletions and "no such object" cover both.
2. A second later another raises the fence. A store node checks it *after* saving, so each put that succeeds under the old list was on its disks before their fence.
3. Once all report the fence, and then that they have copied all that the others held after that, the old list is struck.
4. That is an epoch too. Only after its fence do nodes drop what belongs elsewhere, unless they are full.

Requests carry their client's latest epoch, and the client repeats any call during which its epoch changed. That is ten lines, against an epoch in every signature.

A node that is *away* is left out of step 3, which is allowed only if the rest cover every list. It may never hear of the fence, but it is no majority.
**A node that has restarted still waits for it.** That node's disk may be old, and the absent one may then have the only replica. So a needless replacement loses nothing, even beside a lost disk:
the change stays open until the node returns or the operator says `--lost`. The price is that a store node which restarts between a loss and the end of its replacement needs a person.
Proof that a disk isn't old would end that.

A node that lived through a change stays ready, since it has lost nothing. It needn't reconcile with a peer that shared no list with it at its start. So a new node can take
the place of one of three in a single change, without waiting for the dead one.

Reading for this found a hole in 0.2.0. A node that lost its disk during a change copied only its new share, and then vouched under the old list too. It now notes what it
held only formerly, and calls none of that absent. Copying those objects instead would keep a full node from being relieved.

A replaced store node that returns is added like any other, with its disk. Its peers copy what they lack from it, and it drops the rest. Nothing empties it.

## History (invariant 11)

The store's marks are asked of the store nodes of the map that is being checked, unless the node knows later members. That view is used for the check alone, and isn't saved.
Each cold start sets both epochs to its first revision, which leaps when swaps may be lost, so no epoch is used twice. A retired id is never given out again, and its node refuses to work.

## When not to act

The clocks stand while this node doesn't follow the map, while nodes of two zones are down, or while more than a third of a role without zones is. Resetting them was the first
idea. But a successor that is registered and not yet started counts as down, so adding one would have put the replacement off by another ten minutes.

## A tenant's only copy

A rolling restart refused while any table had one copy, which any write token can ask for. Draining each node would move all its tables. Instead the map names the node that stops next,
and the balancer gives that node's single copies a second. The restart refuses only if there is no other serving node.
