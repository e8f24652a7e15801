# One pack for many tables, beside an object for each commit

**Problem.** 4,000 edits a second fall on thousands of tables, so batching by table leaves nearly one commit an edit.

`experiments/packs/object-per-commit.patch` gives each commit an object of its own, with its files and snapshot still in
one, and with swaps still sharing Raft entries. That is the kindest form of it: storing the files apart would be four times
the objects. Both sides ran `bench edits --tables 5k --keys 0 --stores 3` at 4,000 edits/s for 20 s, in turn, twice each. The
machine was overloaded (a load of 70 to 140 on 32 cores), so the latencies show only which side kept up.

| | Store CPU, s | Committer CPU, s | Pointer CPU, s | Acknowledged, p50 | p99 |
|---|---|---|---|---|---|
| **Packs** | 25.4, 23.0 | 23.1, 23.6 | 47.3, 48.0 | 23, 22 ms | 90, 55 ms |
| An object a commit | 56.6, 55.8 | 33.1, 32.8 | 31.5, 32.1 | 5.8, 3.4 s | 7.1, 5.0 s |

The loser was working off a backlog, and acknowledged a fifth more edits in those 20 s; that also made its Raft entries
fuller. For each edit it took about twice the store's CPU. It got even that far only because store nodes append small objects
to shared logs (store-small-objects.md), which S3 wouldn't do.

How many packs are in flight is in [edit-path.md](edit-path.md).
