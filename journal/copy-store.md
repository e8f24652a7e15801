# A copy's store: mapped hash files, beside RocksDB

**Problem.** A copy must take on 8 GB at once, apply edits, and answer in microseconds, for up to 100,000 tables. RocksDB with
ingested files is the usual answer, and would be far less code of our own.

**Both are built** in `experiments/copy-store`, behind one interface, without the network. The traffic is 4,000 edits a second on
the table and lookups of 1, 10 and 100 Zipf keys, a fifth absent, from 8 threads. Every answer is checked, and none was wrong.

RocksDB 11.8.1, through its Java binding, gets sorted files that don't overlap, moved into a new column family for each base.
It has no log and no syncs, Bloom filters on files and on the memtable, and hashed data blocks. *Cached* is LZ4 under a
HyperClockCache that holds everything. *Mapped* is raw 1 KiB blocks read through a mapping, which are checked at each read.

`experiments/copy-store/compare /dev/shm 30000000`, at 7e77813 on a quiet 32-core AMD EPYC. Medians of three runs, and ranges:

| 30M rows of 27 bytes | Hash files | RocksDB, cached | RocksDB, mapped |
|---|---|---|---|
| Verify and switch to a base that is on the disk, s | **0.16** (0.15–0.18) | 0.50 (0.42–0.50) | 0.76 (0.75–1.04) |
| Keys a second of time in the store, with edits | **2.53M** (2.23–2.75) | 0.31M (0.26–0.33) | 0.31M (0.29–0.35) |
| p99 at 600,000 keys/s, ms | **0.15** (0.14–0.15) | 1.19 (1.10–1.50) | 1.06 (0.87–1.16) |
| p99 around the switch | **0.15** (0.14–0.16) | 4.95 (2.36–5.11) | 1.16 (0.97–1.44) |
| p99.9 around the switch | **0.68** (0.24–1.29) | 12.9 (8.5–16.6) | 2.32 (1.58–3.47) |
| Bytes a row, in files | 31.5 | **19.2** | 34.5 |
| And in caches | 0 | 34.8 | 0.1 |
| 100,000 small tables (8.5M rows): taking them on, s | **0.09** (0.08–0.11) | 7.9 (6.8–7.9) | 6.6 (6.4–7.0) |
| Their memory and files, MB | 306 | **249** | 313 |
| A key of theirs, ns | **166** (162–222) | 1,462 (1,435–1,858) | 1,378 (1,373–2,049) |

For small tables RocksDB gets its best case: one column family with a prefix for each table, filled by write batches on one
thread. The other ways were tried on 100 tables:

- An ingested file for each took 0.4 ms a table, which would be 40 s for all if it stayed linear.
- A column family for each took 20 ms a table, and 60 ms on a loaded machine with 300.

Single gets in place of `multiGet` were no faster (0.31M). PlainTable, RocksDB's format for data in memory, would likely be its
fastest, but a file of it from `SstFileWriter` was refused at ingestion, with an error about its comparator.

**What favours us.** RocksDB's figures include the Java binding, which a Java server can't avoid. Lookups are timed inside the
call, so neither side's background work counts. The cache was not warmed before the switch, which is the likely cause of that tail.

**Chosen: hash files.** They give eight times the lookups, with checks on, and a switch that doesn't show in the p99. Taking on a
large base is quick on both sides, next to its transfer. RocksDB wins on disk space, has ordered scans, and would likely do
better on a table far larger than memory, which was not measured.
