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

With no spare, three voters shrink to two once the third is overdue. Those two had to sync each swap anyway, and now a reboot of either ends in a cold start, which one old disk can't mislead.
The price is the rarer order: if one of the two is then lost for good and the third returns, a person must force the start. On real processes, writes went on 5 to 6 s after each of the two was started without its proof. Five never shrink, since fewer would hold each swap.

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

## What still needs a person

Both cases are a machine's crash beside a node that is lost and not yet replaced; [a planned reboot](proof.md#a-planned-reboot) keeps its proof. Say A has rebooted, B has lived on and C is away. B may have been cut off while A and C confirmed a write, and A's disk may be from before it.
Nothing on A or B tells that from the harmless case, so going on could lose the write.

| Way out | Why not |
|---|---|
| A proof on the disk | It rolls back with the disk |
| B vouches, since it led or followed A closely | It can't know what the other two did in their last moment |
| Drop C within seconds | Each restart or short partition would change the members, and a store's change copies data |
| Shrink three stores to two, like the voters | It would be safe, and would bound the window where there is no fourth. Not built: each return would be a change of the list |

No protocol can go on both when A crashes beside B, and when C returns beside A while B is away. The second lets A and C confirm a write that B never hears of. Let C then be lost, and A crash back to its earlier disk.
A and B now hold exactly what they hold in the first case, so going on there loses the write. A witness such as the store would tell the two apart only if it shared no machine with A and C.

So each moment must favour one of the two. At first it is the majority, since most absences are short. After `replace_after_seconds` a crash of either survivor is far likelier than C's returning with its memory intact just after B is lost for good.
That is why three voters with no spare go on shrinking to two. `HealingTest` has that scenario again, and demands that nothing else changes.

## When not to act

The clocks stand while this node doesn't follow the map, while nodes of two zones are down, or while more than a third of a role without zones is. Resetting them was the first
idea. But a successor that is registered and not yet started counts as down, so adding one would have put the replacement off by another ten minutes.

## A tenant's only copy

A rolling restart refused while any table had one copy, which any write token can ask for. Draining each node would move all its tables. Instead the map names the node that stops next,
and the balancer gives that node's single copies a second. The restart refuses only if there is no other serving node.

## What went wrong

- A store node won't copy back what it deleted in the last ten minutes, and a dropped stray counted as deleted. Restarts had hidden that. Without them, adding a node and then removing
  it left objects with two replicas. It was found by reading, after the checker had passed. The simulator's store nodes are fakes, so it could not have shown there.
- The first run that lost a zone had six pointer nodes, and so five voters and one spare. The spare was in that zone. Single restarts went on, but a restart of all waited for the dead voter.
  A spare helps only if it is in another zone.
- One run shared four cores with a checker's cluster, and most edits timed out from its first second. It shows nothing about replacements.

## Runs

One run each, on four cores of a busy machine, so the times are a rough guide. Three zones had two nodes each with the pointer and store roles, beside seven other nodes.
`pointer_voters` was 3 and `replace_after_seconds` 20. The load was 50 edits and 200 lookups a second, on 500,000 rows. No lookup failed, no saved edit was lost, and nobody acted.

| Event | Took | Longest wait of an edit |
|---|---|---|
| A zone is killed, and its voter and two store nodes are replaced | 27 s | 0.19 s |
| Then each of the two old voters is killed and started | 3.7 and 4.6 s | 0.56 and 0.93 s |
| Then all that are left are killed and started | 12.7 s | No load |
| The zone returns with one old disk and one empty, until the verdict is `ok` | 33 s | 2.4 s |
| In another run, the leader is killed and started while the spare is being called in | 6.8 s to three voters | 5.9 s |

In that last run the restarted node's store stayed unready, waiting for the lost zone, as [described above](#stores-invariants-5-and-7).

The checker broke no promise in two runs. One had `lose_pointer`, `lose_store` and `pointer_alone`. The other had TLS, every role on each node, `replace_store`, `lose_store`, `rolling_restart` and
`replace_pointer_under_faults`. Edits stalled for up to 7.7 s where a node was paused beside a lost one. Clusters that 0.1.0 and 0.2.0 had made and grown started under this
build, and replaced a store node.

### With only a supervisor

The checker later ran `beside_lost`, `kill_most`, `restart_in_outage`, `lose_pointer`, `roll_back`, `lose_store`, `slow` and `rolling_restart` to the end, in nine runs. No promise broke, and nobody mended anything.
Six were on five shared cores, where nearly every second was outside the guards, with or without a fault. The rolling restart of 13 nodes took up to 425 s there, which may be what had timed out on three.
These are from the three on 16 cores each, without archives of classes:

| Fault | Longest time without an edit, s | Seconds with slow edits, of those until the next fault |
|---|---|---|
| A zone is lost, and then a voter with three other roles restarts | 10.5, against a target of 5 | 16 of 22 |
| It then gets an old disk, and must wait the 12 to 15 s until the zone is started | 20.5 | 20 of 33 |
| Six of nine processes are killed | 13.9 | 17 of 28 |
| A pointer node is lost and replaced, with four restarts meanwhile | 10.8 | 32 of 82 |
| A committer runs a tenth of the time; twice | 3.3 | 49 of 60 |

The checker's lookups were over 5 ms in nearly every second even there, also while a spare was merely being added, so that count says little of healing. I didn't trace why edits stayed slow beside the slow committer. A client that keeps sending to it would do that.

## Tests that changed

| Test | Was | Is |
|---|---|---|
| The checker's `pointer_alone` | A member whose file lists only itself must refuse | It must join the others, since its log names them |
| `ChangingStoresTest`, `ChangingListTest`, `StoreRemovalTest` | Faults between the restarts of a change | Faults between the reconciler's steps, or around them |
| Commands from an old cluster.json, and a backup with one | Refused | They work |
| `PointerChangesTest`, with one of two voters dead | The file was edited | The start is forced |
| `LeaversTest`, `StoreChangeWatchTest`, and a removal that was refused for its restarts | | Gone with their code |
