# Tables in the client's process

Written by a model, on a machine that eight others were loading. [Following](following.md) has the nodes' side. [The enricher](enricher.md) has later figures beside Hollow, and [the folder is now partly synced](bugs/local-folder-keeps-erased-rows.md).

## The store

It must be compact, fast for batches, readable without locks, and cheap to edit at any size up to 256 MiB. An earlier experiment showed that buckets of records in one array, read in stages, beat Hollow by 2.5 to 3.9 times in 23 bytes a row. It had no feed.

| Option | For | Against |
|---|---|---|
| One image and an overlay of edits, as in that experiment | The simplest | The overlay is rebuilt at each edit, or needs levels. Merging it takes twice the table. Deleted rows linger |
| Records appended, an index changed in place, and a sequence lock | One probe, and edits in constant time | Readers retry, garbage needs compaction, and a large change holds readers up |
| **Segments of about 4 KB that never change** | One probe. An edit makes one segment anew, and copies the array of them. No garbage, so the budget is exact | Microseconds for each edit. One more cache miss in a large table |

I built only the third. The same segments go into the folder, where a version appends only those that changed. They have no checksum in memory, which gained 6% in the experiment; the folder's blocks have one.

`experiments/local-tables/Events.java` has that experiment's events: 3,000 tenants with 552 rows each, uniformly, and four lookups through `getAll`, of which one is a range and one chained. On JDK 25 with G1:

| | First run | Second run, under a profiler |
|---|---|---|
| Until all 12,000 tables were local | 4.4 s | 9.7 s |
| Bytes a row on the heap, and as the budget counts them | 26.4 and 25.4 | 26.5 and 26.2 |
| Thousands of events for a core-second, after two rounds of warming | 333 to 489 | 165 to 227 |

The experiment gave Hollow 198 to 300 thousand in 32 bytes a row, and its own store 669 to 859, on another day. The two did not run in turn, and no edits flowed, so **twice Hollow is not shown**, and these figures suggest about one and a half.
The profile is flat. Its largest parts are finding each query's table by two strings, the probe, and decoding values. The experiment made no objects for a query, so a stage that resolves a tenant once for each event is the next step.

## Three traps

**A busy table never came back from the network.** I saw this on paper. A local table trails by some 25 ms. One remote answer raises the version that the client has seen, so the next lookup is short and goes remote too, and raises it again. Now, when an update arrives and is still short, lookups wait up to 40 ms for the next. That stops the rise. It happens at most once a second, so a process that writes all the time mostly keeps the network's latency.

**Stale tables with a cluster that half answers.** The contract asks the network first while a node answers. If committers answer and no copy does, each lookup would wait its 2 s before the stale rows are given. So after one such failure the table answers at once, and one lookup at a time tries the network.

**A token that was revoked between two processes.** The second can't fetch the placement, so it never reaches a RESP port, and would have kept its folder. The placement's 401 now erases too.

## Smaller decisions

- A table that loses its place stays until its room is needed. Otherwise lookups of other tables during an outage would evict what can't be fetched again.
- A name is followed only once a node has answered from it or listed it. Many lookups are of missing tables, and each `FOLLOW` of one costs a barrier.
- Tables move to another node only if that one is current, so an outage of the pointer service moves nothing.
- `keepLocal` waits for no barrier after the call, or 3,000 calls in a row would take most of an hour. It does wait for the client's own writes.
- The client parses ranges and folds case by itself. The table of foldings is the format module's file, which the build copies. A test compares 10,000 random spellings with the cluster's answers.
- The classes are in `almanac.client` and not public. A package of their own would have made `Rows`' insides public.

## Under faults

A trial checker with a local client, since replaced by a real process, ran six faults on three nodes, among them the kill of all. Of the local client's 4,649 answers, 3,289 came from its tables, 165 of them stale, and none was wrong. My own time limit cut that run off before its final reads.

## What is left

- With local tables, a lookup that needs the network fails after about 35 ms in which no node speaks. A cluster with one serving node that pauses so long fails such lookups.
- A client that reaches only HTTP can't follow. It [now erases](bugs/http-only-client-keeps-purged-rows.md) what its folder has.
- Tables' files are not synced, so after a loss of power some tables are fetched again.
- The lease was counted on a clock that stands still while a machine is suspended, which [is fixed](bugs/lease-stands-still-in-suspension.md).
