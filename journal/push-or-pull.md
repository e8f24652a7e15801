# Copies pull commits; committers don't push them

**Problem.** A copy hears of a swap from the pointer feed, and only then asks the store for the commit's files. That is a round
trip between every edit's acknowledgement and its being visible, and a read of the store for each copy.

## The two sides

- **Pull.** One ranged get brings the snapshot and its new files. The gets of a node that wait together share a request.
- **Push** (commit b15db0b). While a pack is being saved, the committer sends each table's part to the table's holders, with one
  call in flight to each and at most 2 MiB waiting. A serving node keeps the last 4 MiB by address, and its reads look there first.
  Only a committed pointer leads to an address, so nothing uncommitted shows, and a part that is late or dropped is pulled. The
  seeded simulation passed with it.

## Measured

`bench edits --serving N --rows 200k --tables 2k --tenants 200 --other-rows 200k --keys 0 --duration 10`, after 20 to 28 s of
warm-up: 4,000 edits a second, Zipf over the tables, three copies of each. One otherwise idle 32-core machine ran b15db0b and its
parent in turn, three times each. Figures are medians of the runs, for the tables other than the hottest. CPU is in cores, summed
over a role's nodes, and includes compilers that were still at work.

| Serving nodes | Side | Acknowledged p50, ms | Visible p50 | Visible p99, each run | Committer | Store | Serving |
|---|---|---|---|---|---|---|---|
| 3 | Pull | 4.5 | 5.3 | 23, 16, 19 | 1.31 | 0.94 | 2.52 |
| 3 | Push | 4.3 | 4.7 | 16, 20, 15 | 1.63 | 0.67 | 2.17 |
| 16 | Pull | 5.2 | 7.4 | 25, 16, 15 | 1.32 | 0.79 | 7.44 |
| 16 | Push | 5.2 | 6.9 | 41, 15, 21 | 2.01 | 0.45 | 7.55 |

## Why pull stays

Push gains 0.4 to 0.6 ms at the median, against a guard of 100 ms, and nothing that shows at p99. It costs the committer a quarter
more CPU with 3 serving nodes and half more with 16, since a pack then goes to more nodes in smaller pieces. The committer is
the narrowest part of the edit path, and the store, which push relieves, is not. Push is also a second path to keep right.

It was not measured across a network or on S3. Where a get takes tens of milliseconds, push should win, and that commit is the
place to start.

## What else lies between a swap and a copy

With push, visibility still trails the acknowledgement by 0.45 ms with 3 nodes and 1.6 ms with 16. What grows is most likely the
feed, which pauses 125 µs for each reader so that readers share answers: see [its latency](pointer-latency.md). That was left as
it is.

A serving node's CPU, from profiles on an overloaded machine:

| Edits a second | The process, for each edit | Most of it |
|---|---|---|
| 2,000, each followed by a lookup | 260 µs | Two HTTP exchanges for each round of the feed, and waking threads for them |
| 11,000 | 40 µs | The engine's thread, half of it: cache misses in the mirror, the snapshot and the copy's files |

Rounds grow with the load, so the cost of an edit falls as it starts to matter. At 20 to 25 µs an edit, the engine's one thread would
be full near 40,000 edits a second to tables that the node holds; that rate was not reached here.

A quarter of that thread's time went on reading the mirror, three times for each commit and with the placement each time. It is now read once,
and the placement only when that has changed or the node has no copy. Ending a wait no longer cancels its timer, which filled in
a stack trace. The gain of the two was not measured apart from the machine's noise.
