# Changing the list of stores

This was the design of 0.2.0. [The members are now in the map](members.md).

## The problem

Adding a second store node destroyed a table. With two nodes a majority is both, so one node counts as a whole listing. But a
committer that had not restarted still wrote to the first node alone. With that node stopped, the cleaner listed the second,
built a short segment, and left it behind in a failed put. The next round trusted it and deleted every pack.

The old defence was an [order of restarts](changing-nodes.md): builders hold the longer list the longest, because "a listing over
the longer list meets the majorities of both". Worked out for each size, that is false when one becomes two and when two become one.
From four to three it holds only until the last builder restarts, when a pack on the removed node and one other may not have been
copied yet. It also can't hold on a node that both builds and commits, or after a crash that restarts a node out of turn.

## Options

All but the last were reasoned about, not built.

| Option | Why not |
|---|---|
| A listing always needs every node | Safe for any single change, and ten lines. But one dead store would stop all cleaning |
| The former list in cluster.json | Separate machines need the file copied twice, and an edit by hand has no former list |
| Store nodes refuse puts under another list | Writes stop for the whole rollout, and a new node never sees the puts that it misses |
| **Writers record their list in the map** | Chosen |

A writer records its list before its first put. The cleaner lists after a barrier at which a claim is closed, so its mirror has the
list under which that claim wrote. The rule is then one line for any sizes: the nodes that did not answer must be fewer than a
majority of each recorded list. A first draft had the builder ask all writers for their lists before striking the old one. A writer
that restarts with an old file between the answer and the swap defeats that. With the writers in the record, the swap itself fails.

The old list goes once no member writes under it, and each store node reports a repair lag shorter than the time since.

## The second defence

The fold now reads the segment back and compares each pack with it. The first idea was to write a short segment again, whole. The
store's contract lets either content stay, so a pack that its segment lacks is kept, and is swept with the segment. This costs one
more read of each segment. It also protects a cluster in which the earlier release has left a short segment.

## How it was checked

The simulation had one indivisible store, so it could not see this. `ChangingStoresTest` puts nodes in front of it, on which a put
reaches a bare majority and nothing is repaired until the end. It restarts nodes in a drawn order, and stops each store in turn after
every step.

With the rule for other lists switched off, it fails for one store becoming two, two becoming one, and, in some orders, for every
larger change too. Its first version passed for one becoming two even then: it never repaired, so the new node had no pack of the claim,
and the cleaner nothing to fold. The loss needs one pack copied and the next not yet. With the rule, ten orders of each change passed.

On real processes, the script that had lost the table keeps all its rows, also with the builder restarted first by hand.

## A table that is damaged anyway

One failed read proves nothing, since a node that is behind asks for what was rightly swept. A file counts as lost only if the current
snapshot names it at a barrier before the read and at one after it.

| Lost | Replace with `overwrite_edits=true` |
|---|---|
| Edits or data files | The rebase runs over the table without them. Nothing changes before the commit |
| Outcomes | A commit forgets those runs first, because no write gets past them |
| The snapshot or its base's file | The table is dropped first |

For the last row, a stand-in that lives only in memory would keep the replace atomic. But the snapshot holds the seed of the key hash.
A builder on the stand-in and a committer that still remembers the real snapshot would disagree about it, and the result would be a table
whose keys can't be found. So the stand-in is committed. Only an explicit option does that: never a table's default, a dry run or a restore.
