# Row files: saving and spreading an upload while it arrives

## The problem

Release 0.1.0 sorted an upload by hash, so no file was finished before the last byte. Receiving, saving and spreading ran one after another, and the
store's disk took 1.17 times the file. This replaces the designs in [upload-sort.md](upload-sort.md) and [first-main-job.md](first-main-job.md) for tables over 32 MiB.

## The design, and what lost

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order of the rows | Arrival. A file is sealed every 16 MiB | Hash order: nothing can leave early |
| Packing | zstd level 1 with a minimum match of 7 and a hash log of 8, in frames of 128 KiB, on the thread that parsed them: 11.5 bytes a row | Plain rows: 27 s on a disk that has fallen to 400 MB/s |
| The index | Never stored. Each copy hashes a file as it arrives, and builds the index after the last | Built once and shipped: 6.2 bytes a row, half again the packed rows, and all of it after the last byte. **This was reasoned, not built** |
| Reading by key | Through a copy, or else a builder that opens the table | The builder keeping every new table: a fourth unpacking for every full upload |
| Checks | One for each group of up to 120 bytes, and one for each index line | One for each row: 4 bytes a row, against 1.8 |

The price is memory, 36.2 bytes a row against 31.5, and that a patch of a large table now needs a copy or a builder.

## The roofline

CPU seconds for 150M rows (4 GB) with three copies and no other load, from `perf record -a` on a shared machine. A replace of 300M rows takes twice as much.

| Stage | CPU s | Serial part |
|---|---|---|
| The sender's `sendfile` | 2.2 | All of it: 1.8 GB/s at most |
| The builder's socket | 3.0 | One event loop |
| Digest and cutting | 1.1 | One thread |
| Parsing | 6.7 | |
| Packing | 12.0 | |
| The store: socket, write, sync | 4.5 | 1.7 GB to the disk |
| Three copies: unpacking | 9.4 | |
| Three copies: groups, hashes, index | 20 | The index follows the last byte: 0.6 to 1.0 s |
| Three copies: fresh pages and mappings | 10.7 | |

That quiet run was live in 3.9 s, with 28 of 32 cores busy. The load takes 10 to 12 cores with its generator. So 300M rows need 150 to 180 CPU seconds
from 20 cores: 7.5 to 9 s with every core busy, which the lookups' guard doesn't allow. One machine is bound by its CPUs, since three copies repeat the same work.

## Steps

One run each, of 150M rows under the load, while other work used the machine. They show directions only.

| Change | Live, s | Lookup p99, ms | Edit visible p99, ms |
|---|---|---|---|
| 10 parsing threads and 6 for each copy, the whole builder under `nice` | 9.1, 7.1 | 6.6, 5.9 | 74, 141 |
| Only bulk threads under `nice`, on copies too; a piece read ahead; serving heaps touched at the start | 6.8 | 5.0 | 70 |

A wrong guess: that the store's paced writes held the upload back. The receiver waited 41 ms in all for the store, and 5,508 ms for parsed chunks.

Three changes went in on reasoning alone, and have no gain of their own measured: a window of 8 chunks for each thread in place of 4, since chunks are handed on in order
and one delayed thread holds up the rest; 4,096 index partitions in place of 1,024, so that one fits a core's cache at 300M rows; and up to 32 partitions rebased at once.

## Five runs against fdb2d03

Commit 2c5f068 took 15.65 s at the median (13.8 to 17.2), and fdb2d03 20.88 (17.6 to 32.8). But the guards got worse: lookups' p99 was 9 to 24 ms against 5 to 7,
and edits were visible in 139 to 188 ms against 60 to 142. The trace shows 27 to 30 cores busy, against 20 to 25. So `nice` alone doesn't protect the
lookups on these virtual cores. The serving nodes used 216 to 240 CPU seconds, more than twice the 87 of the run with 150M rows. The three unmeasured changes
above and `Blanks` came in between, and are the suspects. These runs came before a table's commits were put in flight together.

## Fewer threads

Two settings then ran in turn, three times each, at da8b0ed with 20,000 tables. All six runs met the guards.

| Parsing threads, and threads for each copy | Live, s | Lookup p99, ms | Edit visible p99, ms |
|---|---|---|---|
| 4 and 3 | 31.4, 17.6, 17.2 | 4.2, 3.2, 3.0 | 58, 48, 40 |
| 5 and 4, now the default | 16.4, 14.8, 14.7 | 4.5, 4.2, 4.0 | 59, 46, 46 |

The wrong guess was that low priority makes more threads free. The 31.4 s were that machine's first run, with twice the serving nodes' CPU time; it was not traced.
The default has not yet run five times in turn with fdb2d03 at 100,000 tables.

## Left

- [Fewer cycles for a row](cheaper-rows.md) goes on from here, and replaces the packing, the sizes and the threads above.
- An aged table still costs a full replace in proportion to its edits: see [aged-tables.md](aged-tables.md).
