# Following tables

Written by a model, on a machine that eight others were loading (a load average of 60 to 200 on 32 cores). Trust the processor times more than the waits.

## The problem

A minute's outage of the cluster stopped a pipeline for 125 s, though all its tables came to 29 MB. Clients had no way to hold a table: `GET T/changes` shows an upload as one entry, after which one exports again, and it is served by builders from the store.

## Which rows changed

A key can differ between two versions only if it is in a file that one has and the other lacks. `RowChanges` reads those files for their keys, and looks each key up in both. That one rule covers edits, merges, differences, undos and whole files.

| Option | Why not |
|---|---|
| Read each commit's own run, as `changes` does | Copies don't hold it, and jump over versions. It says nothing of an upload |
| Keep the last view of each followed table, and always compare two views | Dormancy would free nothing, and a damaged file is fetched again only once nobody holds it. My first draft did this. Each inline merge of a busy table, up to 128 KB, would also be looked up twice |
| Two passes with an invertible Bloom filter, for files that share nothing | Exact and without an index, but always reads both files twice. Looking keys up stops after 100,001 differences, which is the usual case |

For edits the old view isn't needed: an entry has its version, so `editedSince` takes those above the follower's from the runs that are newer. This holds back to the last base, and to the last key whose entry a compaction dropped (`forgottenThrough`). It is also how a follower goes on at another node, with no log anywhere.
For an upload the feed takes the old view in the mirror's listener, which runs before the copy's task can move on. A copy that was dormant has none at that moment, and its table, being small, is sent whole.

The copy keeps its `Snapshot` only while it is followed, which costs other tables one null check. Reading the snapshot from the store instead would have added a round trip to each edit.

## Who sends

Written on the lookups' loops, 1,000 sockets that each take 64 KB would hold a loop for tens of milliseconds. So a connection moves to another event loop at its first `FOLLOW`, and takes no lookups from then on. That also spared fitting frames between replies that are written in slices, straight to the socket.

A subscription holds only its place. Frames are in two node-wide caches, and whatever has left them is made again, or skipped. I first thought of queueing references to frames on each connection, but then a thousand slow followers hold a thousand different frames, and charging each for a shared one would empty the budget.

Tables that a node doesn't hold are refused with their holders. Relaying would have needed a second protocol between nodes, and 1,000 clients on 30 nodes are only 1,000 connections on each. A sharded table is followed at any holder: row files are read from the store, and searched by whoever has the shard.

## Freshness

An age that is relative to the frame is wrong for a client that was paused: it reads a minute-old frame and believes it. So `fresh` carries the node's clock, which the client bounds by one round trip. It lists exceptions, so that one stuck copy makes no other table stale.

## Figures

`experiments/local-tables/Crowd.java`: 1,000 followers start at once on one node. Each follows 12 small tables of its own and one of 50,000 rows that takes 50 edits a second. The cluster's five nodes shared three cores. One run; median, p99 and maximum in ms.

| | Lookups | Edits | From an edit's sending to its followers |
|---|---|---|---|
| Before | 0.4, 1.3, 3.2 | 6.6, 11.7, 12.1 | |
| While they start: 3.8 s, 1.2 GB | 0.3, 4.2, 68 | 6.9, 19.7, 69 | 32, 817, 877 |
| Afterwards | 0.3, 2.1, 16 | 5.5, 13.1, 26 | 25, 43, 56 |

The followers' thread took 7.7 s of processor time in those 16 s. Most of that is one write for each follower and round, so a longer round is the way to save it. I tried no other length than 25 ms.

### What the 817 ms were

Another model took this up later, and guessed that rounds wait behind a thousand posted writes of 64 KB. It had whole tables go out between the rounds, one write at a time, and bounded what the kernel queues (`experiments/local-tables/turns.patch`).
The guess was mostly wrong. That figure counts edits which were sent while a follower was still loading the table, so it is the time of the load. The program now also times the edits that are sent once a follower has the table, and those of a small table that it got first. These are p99s in ms while 1,000 followers start, on a warm node; the runs were not alternated.

| | Small table | Large table, once it is there |
|---|---|---|
| As it is | 108, 116, 118 | 196, 127 |
| With the patch | 91, 96, 158, 85 | 204, 291 |

The patch gains nothing that these runs can show, so it stays an experiment, and **100 ms is missed**. Without any start the p99 is 45 to 65 ms. Both nodes shared three cores, and one thread read all 1,000 sockets, so a run on more cores must come before another design.
Lookups' p99 was 6 to 8 ms meanwhile, which is over their guard. On a node that had just started, loading took 16 s, and the small table's p99 was 197 ms.

## Readings of the contract

- An upload that makes the table shows as one `replace` with `rows=true`, since its columns don't "stay", and the reader must learn them. So does one that only reorders columns, or whose previous version has expired.
- A restore or an undo has followers forget the table and fetch it again. `restoredAt` doesn't tell them from a drop, and after a drop no row may linger.
- New columns are sent as the whole table.
- "At least once a second" is every 0.4 s, and at once after a table's first version.

## What is left

- `changes?rows=true` opens both versions' keyed files on the builder for each upload. A huge table with a busy feed fetches its differences again for each merge.
- Two huge files that share nothing and differ in few rows are compared key by key, which would take minutes at 300 million rows. It is untimed.
- A table's edits wait while its own upload is compared, which may take seconds at 256 MiB. Followers then see it as stale.
- New followers' work is first come, first served among tenants.
