# An own table format, beside stock Iceberg

**Problem.** Almanac needs a format in the style of Iceberg. Could it be Iceberg itself?

**Measured** (before any of this code; Iceberg 1.12.0, format 2, JDBC catalog on PostgreSQL, local files without fsync,
16 cores, median of 3 runs):

| | Commits/s | p99 | Notes |
|---|---|---|---|
| Stock, 1 writer | 10 | 120 ms | Mostly asleep, polling a worker pool |
| Stock, 16 writers | 12 | 1.9 s | 24% of commits fail |
| Direct executor, 16 writers, 100 retries | 78 | 1.9 s | 3.1 attempts a commit |

A commit wrote 6 files, of 76 KB in all at first and 526 KB later. Reading one key took 20 to 39 ms. Writing Parquet needed
Hadoop on the class path. Almanac must take 4,000 edits/s over thousands of tables, and answer lookups in 5 ms.

A bare spike that turned CSV into hash-ordered files with a bucket index did 100M rows in 5.3 s on 16 cores, at 28 bytes a
row, and looked keys up in 200 ns in batches. RocksDB's sort and ingest took 11 s, with no validation, and 5 µs a lookup.

**Reasoned, not measured.** Batching would lift Iceberg's rate for one table, but 4,000 edits/s fall on thousands of tables,
and it can't commit several tables with one write. Its overwrite can refuse racing edits but never rebases them. Its data
files aren't lookup files, so every copy would load 300M rows one by one into something else.

**Chosen.** Iceberg's frame (immutable files, equality deletes merged on read, one pointer swap) with one keyed file format
for everything: base, inserts, deletes, outcomes and upload reports.

Choices inside the format, all reasoned:

- *Full order by hash, then key,* where the spike only grouped by bucket. It costs a tiny sort in each bucket, and makes
  merging, paging, export and dry runs one cursor.
- *Two rows a bucket,* not four: one more byte a row, and about one cache line less a lookup. Buckets have since gained
  [checks](bucket-checks.md), and are counted by bytes.
- *Geometry from the reference.* Row count and partition bits give every offset, so a committer probes an 8 GB base with two
  ranged gets and no header read.
- *No column ids.* The first design had them, so that old runs could be read under new columns. But columns change only
  by an upload, and an upload rewrites every entry anyway (see rebase-rules.md). All files of a snapshot share its schema.
- *An inline address.* A file that is still in memory is an ordinary reference that carries its bytes. Snapshot transitions
  stay pure, a small upload and a small compaction travel to the committer as values, and moving a quiet table out of an
  old segment is just making its files inline again.
- *Files are known to a copy by address, not by checksum.* With 32 bits and 40,000 comparisons a second, two files of one
  table would collide about once a day.

What it costs: no other engine reads these tables. Export is CSV.
