# What an edit costs, and what was done about it

**Problem.** The load took 10 cores on nine nodes, an edit's p99 was 13 to 23 ms against a target of 10, and one table took half of
PostgreSQL's upserts. [edit-path.md](edit-path.md) has the earlier work.

## The budget

The first table is from a design spike on release 0.1.0 (fdb2d03): 13 nodes on 6 cores of a very busy machine, so trust its counts and ratios more than its times.

| For each edit | µs at 1,000/s | µs at 4,000/s | Syscalls | Syncs | Thread switches |
|---|---|---|---|---|---|
| pointer | 1,576 | 425 | 15.7 | 0.35 | 7.8 |
| commit | 920 | 303 | 7.6 | | 2.9 |
| serve | 889 | 250 | 5.0 | | 2.4 |
| store | 857 | 222 | 6.4 | 0.46 | 3.4 |
| build | 286 | 77 | 0.6 | | 0.4 |
| **All** | **4,528** | **1,278** | **35** | **0.8** | **17** |

Four times the edits took an eighth more CPU, so **the cost is in rounds**: a pack, a Raft entry, the feed's answers and the copies' gets. The spike's fit is
0.9 core, plus 4.5 to 6 ms a round, plus 0.36 ms an edit.

| | Today | The least, from the spike's bare measurements |
|---|---|---|
| Waits in series | Save the pack (1.2 ms), then swap (2.5 ms), after waiting for a round | One synced write to three plain sockets: 0.35 ms |
| CPU for a round | 4.5 to 6 ms, of which Ratis 2 | 0.42 ms for that write, and 0.13 for each copy's message |
| Thread switches for a log entry | 47 | 13 |
| CPU for an edit beside its round | 0.36 ms | One request and its reply: about 0.07 ms, half of a loopback round trip |
| At 4,000 edits/s and 250 rounds/s | | About 0.5 core (reasoned) |

A lookup is not where the CPU goes: 600,000 keys/s alone took 1.0 core in the spike.

## Pacing, and carrying

`experiments/edit-cost/carry-and-pacing.patch` applies to 453060c, and its `trial/run.sh` switches one running benchmark between variants, in a shuffled order.
Nine nodes at the load, 10,000 tables, 32 cores that ran nothing else; medians of three runs, with 4 s a variant. **The host took CPU time from two of the runs, so the
latencies are rough** (compare the first two rows, which should be equal). The cores agreed within about a tenth, but for the gap of 3 ms (6.0 to 8.0) and the first carried row (6.3 to 7.6).

| | Cores | Entries/s | p50, ms | p99 | Hot table's p99 |
|---|---|---|---|---|---|
| Before | 11.4 | 845 | 5.2 | 13.8 | 19.2 |
| Only serving nodes follow the feed closely | 9.3 | 524 | 8.8 | 22.7 | 33.6 |
| And they pause up to 10 ms when it is busy | 8.5 | 740 | 5.9 | 14.5 | 19.8 |
| Those two, and **two packs in flight** (chosen) | 7.2 | 470 | 6.4 | 15.1 | 21.0 |
| Those two, and one pack in flight | 6.2 | 236 | 8.2 | 23.5 | 31.6 |
| Those two, and 3 ms between packs | 7.8 | 303 | 8.1 | 21.5 | 35.9 |
| 3 ms between packs, carried in the swap | 6.6 | 310 | 6.4 | 21.2 | 30.7 |
| One pack in flight, carried in the swap | 6.5 | 322 | 6.2 | 21.6 | 27.7 |

- The first gain mends a regression since 0.1.0. Any listener made a mirror follow closely, and every node had got one, for its clock. `CommitsTest` now counts the feed's reads.
- A limit on packs in flight needs no constant of time, and a lone edit waits for nothing.
- **The feed's pause has a price:** at the load an edit is visible after 15 ms at the median, where it was 5. The guard is 100. A quiet feed is not delayed.
- **Carrying packs in the swap was not built for the product.** The mock-up loses edits in a restart. It took 2 ms off the median and two thirds off the store's CPU, gave much of that
  to the pointer nodes, and showed no p99 near 10 ms. In return every mirror would get all edits' bytes, a saved edit would no longer be in the store, and the cleaner, backups and the
  identity's check would each have to read packs from the map. On S3, where a put is slow and billed, the balance may differ; that wasn't measured.

## A cheaper request

A profile of the committer at peak put 7% of the event loops into starting and cancelling a timer for each body. Of the engine's thread, 9% hashed requests and charged rates, and
about a fifth went on starting and waking a task for each edit. Now the event loops do the former, one task begins all the edits that have gathered (`Inbox`), and only a late body gets a timer.

**It gained nothing that the runs can show** (below). The guess, from the spike, was that the engine's thread limits one table. It was a third busy: the 512 clients
were waiting for commits, one after another.

## A table's commits in flight together

A swap can't name the generation of one that is still in flight, so an update may instead require a *value*. A pointer's value holds its snapshot's address, which only one swap ever
writes. So a follower applies only directly after its predecessor, and whatever fences one batch fences all behind it. Only edits follow, and only edits are followed. A follower gets one
try: after a conflict, an unknown outcome or a failed read it goes back to the queue, and the old path decides. Merges set their runs aside when a draft is placed, or a follower would merge them again.

Sending the follower's swap only after its predecessor's answer would have needed no new condition. It was reasoned to gain about a tenth, and not built.

512 clients on one table, in turn, three runs of 10 s after 20 s of warm-up:

| | Edits/s | p50, ms | Committer's CPU for an edit, µs |
|---|---|---|---|
| Paced (b54c3d1) | 17,400, 17,500, 20,100 | 27, 28, 24 | 90, 88, 77 |
| And the cheaper request | 17,000, 19,000, 18,300 | 28, 26, 27 | 98, 81, 84 |
| And commits in flight together | **27,600, 30,500, 25,600** | 16, 15, 18 | 82, 71, 82 |

At the load, in turn, three runs of 20 s after 30 s. A p99 is the worst window's:

| | Cores | Hot table: p50, ms | Its p99 | Others' p99 | Visible, p99 |
|---|---|---|---|---|---|
| Release 0.1.0 | 10.0, 9.7, 9.5 | 7.3, 6.1, 5.7 | 36.6, 17.9, 17.4 | 25.9, 12.8, 12.8 | 41, 21, 20 |
| Paced, with the cheaper request | 7.8, 7.3, 7.1 | 6.8, 6.2, 6.0 | 23.7, 20.5, 18.6 | 16.6, 13.1, 13.3 | 38, 31, 30 |
| And commits in flight together | 7.7, 7.3, 7.1 | 6.1, 5.3, 5.0 | 20.7, 14.9, 17.9 | 13.6, 11.8, 13.6 | 36, 29, 30 |

## What is left

All three targets are missed: the CPU is 0.75 of the release's and not half, the p99 is 15 to 21 ms and not 10, and the peak is a third of twice PostgreSQL's earlier figure.

- Serving nodes take 3 of the 7.3 cores, and the pointer nodes 2.4. In a profile of the former, waiting for sockets and sending were 30% of the event loops.
- The tail is 2.5 to 3 times the median in every variant, carried or not. Its cause is not traced. ZGC is a suspect: on a busy machine a committer's young collection ran for 0.4 s in every 2.
- At peak, timers on a busy machine gave a batch of 160 edits 4.3 ms for reading outcomes and patched rows, and 1.1 for the rest of its draft. Drafts are still made one after another, so those
  reads are the likely next limit. They could begin when an edit arrives.
