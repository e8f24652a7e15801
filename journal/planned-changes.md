# Planned stops, and changing the pointer nodes under load

**Problem.** Adding, draining, removing and restarting nodes must fail no lookup. On an overloaded machine 19 lookups that carried
a new edit's version had been refused, and edits had waited up to 9 s in rolling restarts and 16 s when the pointer nodes changed.

`bench edits --library --hedge --timeline` was run beside the commands, on 8 cores of a shared machine (load average up to 110, so
the times are a rough guide; CPU time was not taken), with 20,000 tables, 1,000 edits/s and 100,000 keys/s. At 156b011:

| Step | Longest wait of an edit | Lookups refused |
|---|---|---|
| Rolling restart | 1.8 s | 0 |
| Add a pointer node | 20 s | 0 |
| Remove a pointer node | 15.5 s | 16, all `version_not_reached` |
| Add or remove a serving node or a committer | At most 0.7 s | 0 |

So the refusals came with the cold start that a change of pointer nodes was. Presumably an edit is acknowledged and the feed stops
before a copy has heard of it, so that for longer than the lookup's 2 s no copy can reach its version. That was not traced.

## Changing the voters

| Option | |
|---|---|
| Stop all pointer nodes, and start them with the new list | The 15 to 20 s above, after a restart of every other node |
| The same cold start inside the running processes | Not built. It still closes Ratis, replays the log, moves the whole map twice and elects, which was put at 3 s or more |
| **Ratis's joint consensus, driven by the leader from cluster.json** | Chosen. Swaps go on |

The [earlier objection](changing-nodes.md) was that recovery rests on a fixed list of voters. Only the cold start does, and it
still takes the file's list. A member that joins gets the voters together with the image, as of the same entry, and not from its
file. Changes go one member at a time, so any two majorities meet, and the arguments for [joins and cold starts](pointer-recovery.md)
carry over. A leader that is removed learns it from the others' lists, since its own file may never be updated.

What went wrong on the way:

- **Done too early.** The status showed the new voters while the joint entry was still in force. A test stopped the old member
  then, and the group stood still. The status now lists both sets until the change is through.
- **One member is special.** The argument above overlooked a first machine that is restored with its old disk *and* its old file.
  It founded an era alone and outranked the group. Growth from one member is a cold start again.
- **A voter that got no entries.** The checker found an `add` that never ended. When a change fails, Ratis drops every sender that
  it doesn't count as caught up, and a sender that it once restarted is one of those (read in its source). A leader that lacks a
  sender for a voter now steps down.
- Ratis keeps a peer's first address for as long as it runs (read, not seen), so `add` never reuses a removed pointer node's id.

## A stop that hands over

[The steps](../server/README.md#a-planned-stop) are all optimisations: a kill at any point is just a crash. The node closes its
own connections, because a large process that exits leaves them open and silent while the kernel frees its memory (reasoned).

On separate machines, under 4,000 edits/s and 600,000 keys/s, no lookup failed in any step. [Scale](runs-on-many-machines.md#changes-under-load)
has the table. The longest wait of an edit was 0.26 s when a committer stopped, and 0.45 s when the leader handed over.

**The return costs more than the stop.** A committer that came back held edits for up to 2.2 s, in code that was not yet compiled.

| Tried | Longest wait at each return, s |
|---|---|
| Its tables come back evenly over 10 s, and clients send it half of their calls at once | 1.06, 1.27, 1.52, 1.25, 1.27, 0.45 |
| Its tables come back by the square of the time, and clients ease it into their turns | 1.41, 1.56, 2.18, 1.07 |
| Clients also ease it in where an earlier reply had named it as the table's committer | 0.24, 0.24 |

The last row had the same 4,000 edits/s, but 30,000 tables in place of 100,000, one generator and fewer lookups.
The second was a wrong guess about where the calls came from. Most tables are edited rarely, so their last reply was from before the
restart. `safe_to_stop` also waits until a node that has come back has taken up its share; without that, a rolling restart gives all
tables to the coldest process.

## A serving node that is loading

With 100,000 tables, clients that stayed with a restarted node had waited up to 5.9 s. Three causes were found by reading: lookups
waited for the map, loading held the engine's one thread for 500 copies at a time, and other nodes forwarded to the loading node.
It now turns RESP connections away until it has the map, gives way every 2 ms, and is the last that others forward to.

That helped only in part. In three kills, plain RESP clients at 25,000 keys/s on that node waited up to **1.7, 1.6 and 3.6 s**, in
the first 4 to 8 s. Uncompiled code on 4 cores is the suspect; no profile was taken.

The Java client is spared this. It returns tables to such a node between 5 and 25 s after it reconnects, and for 40 s treats a slow
reply like silence. It failed no lookup in those kills. Its p99.9 in the worst 2 s was 45, 222 and 16 ms, and in every window over
50 ms the generator itself was 44 to 153 ms late. So the run that had given 57 ms is neither explained nor shown to be cured.

## The client's placement

The guess that the fetch once a minute caused the stalls fits a measurement against a stub with 100,000 tables on 20 nodes (23 MB of
JSON). In 65 s an idle client allocated 822 MB, used 3.2 s of CPU and spent 0.94 s in G1's collections. It now asks for the changes
since a revision: under 1 MB, 0.2 s and no collection. The first fetch is as large as before, and the node still passes over all
placements for each request. Routes that didn't change are kept, so tables no longer change copies once a minute.

## Unread replies

A bound for each event loop would need no lock, but would have been below one connection's own. So there is one for the node, which a
connection touches only while it holds unsent bytes. Closing the largest holder would punish a client that is reading one large
reply; the one that has been behind the longest goes first (reasoned).

## A committer without a majority of the store

It now reports itself as cut off, as it does without the pointer service, from the probes that its store client sends anyway. Timing
its own puts was the alternative: with its tables gone it would make none, look well, and take them back (reasoned). With a frozen
proxy between one committer and two of three store nodes for 12 s, on the shared machine, edits waited up to 8.6 s all through
before. Now they waited 1.2 s once, and then under 0.4 s.
