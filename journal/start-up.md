# Starting sooner

A model designed and measured this, and wrote this file. [blackout.md](blackout.md) has later figures.

## The problem

A start is bound by the processor. In the profile of one node with every role, the compilers took 43% and loading classes 14%. Where nodes share busy cores, that made [outages of a minute](slow-nodes.md#elections-on-starved-cores).

## Options

That node had three cores and next to no data. Two runs each.

| | Ready after, s | Processor time, s |
|---|---|---|
| As it was | 4.0, 3.8 | 7.5, 7.4 |
| No verification of bytecode | 3.8, 3.8 | 7.1, 7.3 |
| No optimizing compiler | 3.8, 4.0 | 5.0, 5.5 |
| The JDK's ahead-of-time cache | 3.3, 2.6 | 6.2, 4.5 |
| **A static archive of classes** | 2.5, 2.5 | 4.2, 4.2 |

The cache needs a training process that ends. The archive needs only a list of classes, which a running node can write. So each node makes its own after 10 to 20 minutes, for about 9 s of processor time and 55 to 80 MB.
The first start of each build gains nothing, and neither do the tests.

## A voter beside a lost member

Six processes and four clients shared three cores. The target is 5 s, and it isn't met reliably.

| | Longest time without an edit, s |
|---|---|
| No archive | 8.0, 7.0, 6.7 |
| The archive | 3.4, 5.6, 4.7 |
| The archive, and a throwaway group that loads Ratis on another thread | 6.0, 5.7, 5.4. Dropped |

Since then `almanac node` reads only its own options, and the first replay of the log routes no changes. Neither was timed alone. With both and the archive, on five idle cores, six restarts cost 2.0 to 3.0 s.

## All nodes at once

[`blackout.py`](../experiments/start-up/blackout.py) kills nine nodes under the full load on 32 cores. The targets are ready in 10 s, and within the guards 5 s later. One run each, with 3,000 tables unless it says otherwise.

| | Ready, s | Outside the guards for, s |
|---|---|---|
| No archive | 9.0 | 12 |
| The archive, as in all that follow | 10.8 | 9 |
| The optimizing compiler at niceness 15 | 6.5 | 8 |
| No optimizing compiler, with which a committer manages only 5,500 edits a second | 6.7 | 17 |
| Profiling put off while that compiler is busy | 10.8 | 8 |
| 100,000 tables | 11.6 | 17 |
| The two fixes below, and [less inlining](#the-backlog-of-an-outage) | 6.0 | 6 |
| The same with 100,000 tables and two committers | 12.1 | 9 |

- In both runs of 10.8 s, one serving node was 3.5 to 4 s later than the others, while lookups waited that long. The likely cause, from the code: it got its map a moment after a committer, took itself for [stranded](slow-nodes.md#a-node-that-starts-without-a-map),
  and opened its port before loading. It now waits until the others have had a map for 2 s. Two runs are too few to confirm that.
- Single edits waited 15.5 s, the sum of five doubling patiences. That was the generator, which ignored the failure of an attempt that had been silent. The Java client doesn't.

| Stage of the last two runs, s | 3,000 tables | 100,000 | Its limit |
|---|---|---|---|
| Java starts, and the node listens | 2.1 | 2.2 | One thread initializes about 5,500 classes. An empty JVM takes under 0.1 |
| The log is replayed and rewritten, and Ratis starts | 1.0 | 2.0 | Reading 32 MB: 0.1 |
| An election, and each node takes the map | 2.0 | 3.3 | One timeout and a vote: 0.5 |
| The copies load | 0.9 | 4.6 | Not worked out |
| The backlog drains | 6 | 9 | 3,000 tables: 25,000 edits at 13,800 less 4,000 a second, 2.5. The first three seconds, in cold code, gain nothing |

So the second target is missed, and with 100,000 tables both are. There 27 to 29 cores are busy during the backlog, the generator's included, and each serving node's optimizing compiler takes 12 to 15 s of the first 15.
Its lookups also stall for up to 1.7 s. That isn't for want of heap, and wasn't traced further. Profiles kept from the last run would help most, but JDK 25 writes them only when a process ends.

## The backlog of an outage

Eight nodes and the Java client shared five cores, at 1,000 edits a second, and the pointer nodes were frozen for 5 s. I expected resent edits to be the load. But the optimizing compilers took 1.5 to 2.5 of the cores all through the first minute.
After 110 s they were down to 0.3, and the outage brought them back to 1.5, probably since it takes branches that they had left out. One run each.

| | Waits beyond the outage, s |
|---|---|
| As it was | 13, 10 |
| The same after 110 s of load, not 35 | 6 |
| That compiler at niceness 10. Linux weighed each node's session as a whole, so it gave way to no other node | 9 |
| No such compiler | 4.7 |
| `MaxInlineLevel=4`, `FreqInlineSize=100` | 5.0 |
| `FreqInlineSize=50`, `InlineSmallCode=700` on all nodes | 3.5 |
| Those on pointer and store nodes; with only the second on committers too | 7; 6 |
| **Those on pointer, store and commit nodes** | 3.1, 4.8, 3.5 |

They cost 8 and 10% of the peak on one table: 32,300 and 27,700 edits a second, beside 35,100 and 30,800. So they are on only with fewer than two cores to a node.
On eight cores at 1,500 edits a second, edits still waited 6 s. Without the options, those cores didn't carry that load before the outage.

## Profiles from an earlier run

JDK 25.0.3 can end a recording in a running process, so a node could keep its own profiles. [`profiles.py`](../experiments/start-up/profiles.py) recorded one blackout of 100,000 tables with two committers, and then played one round of each variant on that cluster:
32 cores of an EPYC, at 3c75cedf. No answer was wrong.

| | A committer is ready, s | All are, s | Outside the guards for, s |
|---|---|---|---|
| No archive, as in a node's first ten minutes; twice | 9.6, 8.7 | 16.1, 17.9 | Over 16, with the last round's backlog; 15 |
| A cache of classes alone | 7.9 | 14.2 | 8 |
| With profiles | 8.6 | 15.5 | 9 |
| And `AOTCompileEagerly` | 8.9 | 15.8 | 7 |
| Profiles, and no uncommon traps | 9.3 | 17.4 | 8 |
| The middle three, with less inlining on every node | 7.5, 7.2, 7.3 | 14.3, 14.3, 14.9 | 4, 5, 3 |

**Only store, build and serving nodes had caches.** Ending a recording took 4.5 to 5.2 s, and the next kill cut the pointer's and the committer's short. So those started with no archive at all, and profiles for them are untested here.
They gained nothing on the others, and ending a recording under load costs seconds, so they were not built in.

Less inlining halves the time outside the guards, and alone meets that target. It stays off where cores are ample, since it costs a tenth of the peak every day, and its cost to lookups and indexes wasn't timed.

| Stage, s | With classes | Its limit |
|---|---|---|
| The node listens | 2.6 to 3.4 | One thread initializes 5,000 classes: about 1.2 with an archive (reasoned) |
| The pointer service resumes, and a committer has the map | 4.5 | About 1: each voter reads its map and log twice, writes them once and applies the log twice, where once would do |
| The copies load | 6.6 | Not worked out. The cluster was minutes old, so few copies had [reached the shelf](dormant-copies.md) |
| The backlog drains | 8 | 57,000 edits at 27,000 less 4,000 a second: 2.5 |

One voter with 200,000 records and no archive took 5.4 to 7.5 s to let edits through, on four busy cores. In one such start the launcher took 1.0, wiring 2.1, the log 2.0, Ratis 0.6, and the election and applying 0.6.
[Loading the last run's classes on spare cores](../experiments/start-up/preloader.patch) gave 6.1 to 6.6, three runs each, and was dropped. So before a node has its archive, the 5 s are still missed.
