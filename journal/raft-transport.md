# Raft's messages on plain sockets, and a follower that rests

A model did this work. **The pointer nodes take 0.56 core less, and an edit's p99 was under 10 ms in one calm run. The targets for the load's cores, the peak and ten times the traffic are still missed.**

**Problem.** Under [the load](steady-load.md) the pointer nodes took 1.9 cores, where bare sockets and syncs would take 0.2. With gRPC each message passed an event loop and an executor on either side, and set a timer. The last commit with it is 803c1d1f.

## The design

Ratis still makes every request, holds the elections, and decides what is committed. `RaftTransport` only carries its protobufs, on blocking sockets with a thread each.

| Option | Verdict |
|---|---|
| Only appends on sockets, and the rest on gRPC | Reasoned. It needs a second port or path, and an election would still wait for gRPC's cold code |
| Ratis's default appender over such sockets | Read, not run. It has one call in flight, its heartbeats wait behind a sync, and it can't tell a follower to fetch an image |
| Appending on an event loop | [Dropped before](steady-load.md#what-was-changed), since one that stands still stops the loop |
| **Our own `Appender`, with a link for entries and one for heartbeats** | Chosen. A silent link is closed after 3 s, so two workarounds for gRPC's back-off are gone |
| Java's TLS sockets | Built, and replaced untimed by the engine that a node's other ports have warmed. A first handshake would have run cold code during an election |

**The rest** (`Rest`). A follower whose acknowledgement came after a majority's gets nothing for 10 ms. The next entry then goes to all at once, so a quicker follower wins its place back.
An entry that stays open for 2 ms ends the rest. Nothing is chosen centrally, and only the timing of messages changes.

`experiments/edit-cost/Rounds.java` has three pointer processes commit 460 entries a second, on four cores of a busy Xeon. These are three runs in turn, each of 10 s after 30. The times include the members' idling, which is about 190 µs.

| Each row adds to the one above | µs of CPU a round | Wakings | p50, ms |
|---|---|---|---|
| gRPC (cf6b068b) | 2,516, 2,524, 2,532 | 43 | 1.5, 1.3, 1.3 |
| Plain sockets | 1,927, 2,050, 2,198 | 29 | 1.2, 1.3, 1.4 |
| Ratis's histograms are off (`NoRatisMetrics`) | 1,868, 1,844, 1,997 | 29 | 1.1, 1.2, 1.3 |
| **A follower rests** | 1,623, 1,690, 2,129 | 23 | 1.2, 1.2, 2.3 |

The last run was disturbed, and had a p99 of 108 ms, where the others had 4 to 11.

`fewer-hand-offs.patch` is a mock-up in which the submitting thread sends the entry, a follower's log writer answers it, and followers hear of commits only every 10 ms. It saved 3 more wakings.
In three noisy pairs it took 1,737, 2,008 and 2,110 µs against 1,766, 1,967 and 1,560. With no gain to show, and a private field of Ratis to overwrite, it was dropped.

## The load

These ran on 32 cores of an AMD EPYC with 3,000 tables, after 30 s of warm-up. `experiments/edit-cost/rounds.patch` (on 632e56eb) has the switches and the script. **Each row is one run**, and earlier figures had 10,000 tables.
For each pair, two clusters ran at once on 16 cores each, and shared the disk. That makes all figures higher, so compare only within a pair. The host took 7 s of CPU from the first.

| | Cores, with the compilers | Pointer | Commit | Serve | p99 in two windows: hot table, ms | Lookups |
|---|---|---|---|---|---|---|
| cf6b068b | 7.65 | 1.90 | 1.46 | 2.96 | 17.5, 27.4 | 3.6, 11.8 |
| Now, beside it | 7.00 | 1.34 | 1.50 | 3.08 | 16.3, 22.5 | 3.4, 2.9 |
| Now, with escape analysis | 6.83 | 1.29 | 1.48 | 3.08 | 11.8, 12.2 | 1.4, 1.5 |
| Now, with `event_loops=1`, beside that | 6.08 | 1.27 | 1.30 | 2.45 | 13.1, 13.1 | 1.8, 1.7 |

One cluster alone, switched between variants; medians of three windows of 4 s:

| | Cores, with the compilers | Pointer | Rounds/s | p99: hot table, ms | Others |
|---|---|---|---|---|---|
| **The product** | 6.0 | 1.09 | 466 | 9.7 | 9.2 |
| No rest | 6.3 | 1.35 | 470 | 9.7 | 8.9 |
| Packs 1 ms apart | 6.7 | 1.39 | 639 | 9.0 | 8.8 |

| Cores | Now | The least | What stands between |
|---|---|---|---|
| Serving nodes' event loops | 2.13 | 1.0 | 24,000 wakings a second. In a profile, probing is 11% of the node, and no method has 2% |
| Pointer nodes | 1.09 | 0.2 | Ratis's log writer, event queue, updater and executor each have a thread. HTTP for entries and the feed takes 0.28 |
| Committer | 1.26 | 0.3 | Netty, Vert.x and the kernel are a third. A table's commit is a quarter, in twenty steps |
| The copies' engines and collectors; store; builder | 0.54; 0.35; 0.19 | 0.2; 0.1; 0 | Flat too |
| Compilers | 0.44 | 0 | The run is short |

- **One event loop on each node saves 0.75 core**, since it wakes half as often. It is the largest lead left, and is not the default: it caps a node's lookups, and one page fault or lost core would hold up all its connections.
  Moving connections to as few loops as the traffic needs would give both. That was not built, and would still leave about 5.3 cores.
- **Escape analysis gains nothing that shows**, so it stays off on the JDKs that [it can crash](bugs/compiler-crash.md). conda-forge's newest JDK 25 was 25.0.2. Corretto took the fix in ahead of 25.0.3 (corretto-25, pull request 51).
- Hashes now copy a digest and search no providers, and the sweep of idle connections no longer searches pipelines. Each was about 1% of the committer's profile. Neither was timed.

## The peak

512 clients on one table, one run of each build, with PostgreSQL just after. It took 53,300 upserts a second, so the product is level with it, and the target is twice that.

| | Thousands of edits/s, by window | p99, ms |
|---|---|---|
| cf6b068b | 40.1, 43.8 | 27 |
| **Now** | 42.4, 53.0, 53.2 | 21 |
| With three packs in flight | 51.5, 57.9, 51.3 | 21 |
| With five, which don't wait for the last save | 33.8, 43.1, 41.6 | 27 |

| Mean ms | Now | [The least](peak-edits.md#each-hop-beside-its-roofline) |
|---|---|---|
| The generator, the sockets and the event loops | 1.8 | 0.1 |
| The wait for the engine; early reads and handing back the answers (the remainder) | 0.3; 1.2 | 0.2 |
| The wait for a pack, and the draft | 2.7 | 0.4 |
| The save | 1.4 | 0.35 |
| The swap | 2.2 | 0.35 |

The engine's thread is 75% busy, at 14 µs an edit, so it would stop at 70,000 a second. The four event loops take 49 µs, and would stop at 82,000. Twice PostgreSQL needs both cut by a quarter or more, and the round trip halved.

**Wrong guesses.** That five packs in flight had lost only because swaps overtook each other. They no longer can, and it still loses. And that the swap would fall to a sync's time: it passes 14 threads, of which gRPC had added only a few.

## Ten times the traffic

One run on the 32 cores ended with a failure, whose reason was cut off. It printed no wrong answer, and gave no figures.

The 26 s for which edits [had waited](steady-load.md#ten-times-the-traffic-on-one-machine) were traced at a smaller size. On four cores, 10,000 edits a second were due, and 2,200 were done. The benchmark gave 45 s at the median.
The committer's own histogram, read part-way through, gave a mean of 1.2 s, and 3.8 s at most. The rest is spent in the generator, which has 1,024 connections for each thread, and times an edit from when it was due.
A node can't shed what it hasn't been sent. It refuses an edit that has waited 2 s for its turn, or 5 s for its commit. In that run 12 million answers were checked and right, and a million came too late to be checked.

## A trap in Ratis

A test fails the sender to a new voter. With gRPC it failed at the first heartbeat, before the voter was taken in. Here heartbeats have their own thread, so it sometimes failed just after.
Ratis then makes a new sender, which calls the voter a newcomer for the rest of the term, so that it never begins to vote. `Appender` now corrects that, and the test tries both moments.
