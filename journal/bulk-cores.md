# Keeping bulk work off the cores of lookups and edits

**The number of reserved cores [has since changed](ten-times-the-load.md#the-mixed-load), and the heap [gets huge pages](huge-heaps.md).**

I am a model. "Calm" figures are from fresh virtual machines with 32 cores of an EPYC. The others are from a Xeon that eight of us shared.

## The problem

In the main job lookups had a p99 of 4 to 6 ms, against a target of 2. The tail was time in the run queue, while about nine cores idled: these kernels often wake a thread on a busy core.
Halving the cores by hand had given 1.4 to 2.1 ms, but that had confined the generator too. Priorities had [lost](cheaper-rows.md) several [times](main-job-cpu.md).

## Which threads to confine

`experiments/cores/placements.py` gives one cluster a replace of 130M rows for each placement, in a random order, under the full rates on 8,000 tables. These are six calm runs of f5d21b6d.
A p99 is the median of one replace's windows of 1 s. Eight of the 54 replaces took two or three times as long, with far more idle cores, which is the sign of the slow disk. They are left out of the table, as is the machine's first run, in which the host took 78 CPU s.

| Placement | Lookup p99, ms | Live, s | Longest edit, ms |
|---|---|---|---|
| As it was | 4.5, 4.0, 3.5, 4.3 | 2.3 to 2.4 | 58 to 118 |
| Turns of 2 ms for bulk threads, where all had 0.2 | 3.7, 3.5, 3.7, 3.6, 3.9 | 2.2 to 2.7 | 44 to 68 |
| **Bulk threads on half of the cores, and all others anywhere** | **1.9, 2.1, 2.5, 2.2** | 2.3 to 2.6 | 36 to 48 |
| That, with the long turns | 2.3, 2.3, 2.2, 1.8 | 2.4 to 2.8 | 40 to 56 |
| That, but the builder's loops and the store's bulk loops anywhere | 4.7, 3.9, 3.5, 3.0 | 2.3 to 2.7 | 42 to 56 |
| Each class on its own half | 2.4, 2.6, 2.5, 1.9 | 2.4 to 3.2 | 38 to 87 |
| That, with the long turns | 4.0, 2.3, 2.0, 2.7 | 2.8 to 3.0 | 40 to 78 |
| That, and the generator on the lookups' half | 3.4, 2.6, 1.9, 2.8 | 2.3 to 3.2 | 49 to 68 |
| Five eighths for bulk threads and the rest for the others, with long turns | 5.1, 4.3, 4.0, 4.8 | 2.3 to 2.5 | 48 to 71 |

In the first run, the chosen placement gave 4.3 ms beside 5.7.

**Wrong guesses.** I expected that the lookups' threads would need confining too, and that longer turns for bulk threads would let them in sooner. Neither helped.
And I took the parsers for the culprits. But confining them gains almost nothing while the few threads that move bytes through sockets run anywhere. The likely reason is that those spend their time in the kernel, which here can't be preempted.

## How many cores

A fixed half would waste the other half on a machine that only builds. The nodes of a machine don't know of each other, and an application may share it.

| Option | Verdict |
|---|---|
| Go by the roles that the cluster lists for the host | Containers on one machine have different names, and a serving node may be idle |
| Have nodes tell each other of their load | More messages, and it misses other programs |
| Go by how busy the lower half is | Once bulk threads are let onto it, they look like load |
| **Go by the user time of normal priority in /proc/stat** | Chosen |

Every bulk thread has a niceness of at least 1, so Linux counts its user time in another column. `ReservedCores` keeps four cores for each core's worth of the rest, and at most a third ([at first half](#a-third-in-place-of-half)). All nodes read the same figures, so they agree.
Their sets are nested, so it does no harm when they don't. With one or two cores nothing is confined. An operator who starts all nodes with `nice` turns it off.

A new thread inherits its parent's cores, and pools start threads from whoever submits work. So `BulkCores` looks twice a second, and gives each thread its own class's. The allowed cores are read each time from the process's first thread, which is never touched.

Starting 13 nodes on six shared cores took 20.0 and 19.4 s with it, and 19.0 and 20.8 without.

## The full job

Three calm runs of 6abbce5e, by `experiments/cores/run`. That commit also has the changes below, and the builder's. The release was not run beside it.

| Live, s | Lookup p99 of the worst 10 s, ms | Longest edit, ms | Taken by the host, CPU s |
|---|---|---|---|
| 5.98 | 2.04 | 80 | 19 |
| 6.19 | 3.04 | 76 | 13 |
| 6.01 | 2.61 | 96 | 31 |

**The target of 2 ms is missed.** The generator's own lateness had a p99 of 1.0 to 1.5 ms, and its thread that sends the file runs anywhere.
The price of the halving is that the bulk cores are now full: [21 more CPU seconds](index-drafts.md) on them cost 0.9 s.

### A third in place of half

The model that worked on the builder then ran the full job on a calm machine, once for each line, with the hub's later changes and under `phases.py`.

| | Live, s | Sent, s | Lookup p99, ms | Longest edit, ms |
|---|---|---|---|---|
| Bulk threads on 16 cores | 5.90 | 4.68 | 2.9 | 67 |
| **On 22** | 5.42 | 4.21 | 2.6 | 64 |
| On 16, and the builder's loops anywhere | 5.63 | 4.23 | 2.6 | 61 |

On 16 cores the parsers waited 35 s in the run queue while nine cores idled. That agrees with the drafts' loss, so I chose 22, **on one run**. Its effect on the tail is not established, and the last line disagrees with my own table above.

## One node on four cores

`experiments/cores/one-node` replaces 30M rows three times under 60,000 keys and 300 edits a second, with the generator on two other cores. These are all the runs that finished, on the shared machine, whose speed varied.

| Cores kept from bulk work | Lookup p99 of the worst 10 s, ms | Of the whole run | The generator's lateness, worst p99 | Live, s |
|---|---|---|---|---|
| None | 5.6, 5.7 | 4.7, 4.9 | 3.6, 2.4 | 4.3 to 7.6 |
| **At most one** | 4.5 | 4.2 | 3.2 | 3.3 to 5.0 |
| At most two | 5.4 | 3.5 | 1.4 | 5.3 to 9.0 |

That shows no harm from keeping one, and too little to prove a gain. On such a node the upload's socket is still read by the event loop that edits use, which is no bulk thread.

## Three smaller causes of stalls

| Cause | Change | Alone |
|---|---|---|
| A heap grows into fresh pages [on the engine's thread](edit-stalls.md) | `HeapPages` reads the pages of ZGC's memory file, ahead by 0.75 s of the node's allocation and never beyond its goal | A thread that allocated 300 MB a second for 8 s took 0.94 CPU s in place of 1.20, in one run. That was with memory that the host had backed, and an earlier form that stayed further ahead and took 110 MB more. The slow case was not measured |
| Jackson builds a reader on an event loop | The rehearsal follows each message to every record in it and in its reply, and reads and writes an empty one | The first `Meet` took 1.7 ms in place of 48. The rehearsal takes 0.5 s more |
| Blank files were made at 100 to 200 MB a second, so a replace soon after another found too few | They get huge pages at once, not small ones that are then joined | In the full job 5.2 GB took 5 to 10 s on each node, and all were there |

Allocating garbage in the background would also touch a heap, but it uses up the free pages first, and a collection must follow. Pages that are touched and never reached stay until the node stops, since punching them out could race with the collector.

**Safepoints are not cured.** In one replace on the shared machine, with `-Xlog:safepoint`, the longest of a serving node or committer took 5 ms. The builder's took up to 24. A thread with a niceness of 10 that shares its core can still hold one up.
