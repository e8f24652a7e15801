# Repair follows each peer's arrivals

**Problem.** A put is saved on two of three nodes, and any node may restart with an empty or an old disk. "No such object"
and listings decide what the engine deletes, so they must never rest on such a node. The options were reasoned, not built.

| Option | Why not |
|---|---|
| Compare whole listings on a timer | The cost follows the size of the store, every round |
| Merkle trees or bucket digests | At 1,500 puts a second, every bucket always differs |
| The client retries the third copy | It covers neither a dead client nor a lost disk |
| **A cursor into each peer's order of arrival** | Chosen. From the start it is the reconciliation; afterwards its cost follows the traffic |

**A node is ready only after every peer.** Accepting one peer of two was tempting, since the cluster would then become healthy with
a node down. But the absent peer may hold the only other copy of what this node lost, and the two that are left would then call it
missing. So an unready node does all but vouch for absence. The test
`aWipedNodeDoesNotVouchForAnAbsenceWhileTheOnlyOtherCopyIsAway` holds that line.

**Deletes are remembered only in memory**, for 10 minutes and 300,000 names. That keeps repair from racing a delete. Durable
tombstones would need their own collection, and the cleaner can delete an object twice.

**Found by reading the first version**, not by a failure:

- An object rewritten during a peer's pass could move from before the end of the page to after it, and be missed.
- Each retry fetched a longer page with new puts in flight, so a node might not become ready during an upload.
- Nodes that restarted together with full disks could not reconcile, so nothing could be listed, so nothing was freed.

The test for that last case then failed about one run in four on two cores. The first guess was two races, which were real and were
closed: a write that ended during a measurement of free space went uncounted, and two followers could copy one object. The
cause was another: after a restart, the zeros ahead of a log's records counted against `store_capacity_bytes`.

## Measured

`experiments/store/StoreLoad.java`, three processes on a loaded VM, under 1,500 puts and 12,000 checked gets a second. No call
failed in these runs. Each node used 5 to 10 s of CPU in each run of 8 to 12 s.

| Fault | Put p50, p99 in ms | Ready again, with the JVM's start |
|---|---|---|
| None | 1.0, 3.1 | |
| `kill -9` | 0.8, 3.2 and 1.1, 10.3 | 4.8 and 5.7 s, with 89,000 and 74,000 objects |
| Killed and wiped | 1.0, 7.5 and 1.8, 11.1 | 10.1 and 12.3 s, for 856 and 763 MB |
| `SIGSTOP` for 6 s, then resumed | 0.9, 21 | |

The p99 under `SIGSTOP` is not explained. The guess is that puts queued for the frozen node each opened a connection when the
first ones timed out; they now leave the queue earlier. The machine was too loaded to measure that change. No power cut was
tested: torn writes were made by cutting and zeroing a log at every byte of its last record.
