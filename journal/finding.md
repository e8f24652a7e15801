# Finding rows, and following a table by its export

A model built this and wrote this page.

## The problem

The page searched a large table by fetching every row, 100,000 at a press. Tools that poll an export got all of it each time.

## Filters

They run on a builder and read the store, so no copy's cores or memory are touched. The difficulty is the patch: a row of the file may match only once its edit is laid over it.

| Option | Why or why not |
|---|---|
| Look up each row's edits, as a plain page does | A lookup in every layer for each row that is passed over |
| Open the edits and differences on the builder, as an export does | Up to a fifth of the table is fetched for each page, so a page's work has no bound |
| **Filter the file's rows as they are, and look up only those. Then, among the edits, find the patches that meet a condition, and fetch their rows** | Chosen (`KeyedMatches`). A row is listed in the first step if its file's row matches, and otherwise in the second |

A cursor counts only matching rows, so a search goes on across a fold as any listing does. A page reads at most 64 MiB of records, on one worker.

1M rows, warm, over HTTP, on a machine that was busy with other work. Seconds, at the median of three or four:

| | 20 MB, 3 columns | 143 MB, with UUIDs and free text |
|---|---|---|
| `where`, no match | 0.55 | 0.73 |
| `contains`, no match | 0.45 | 2.1, which misses the second |
| The whole export | 0.38 | 0.80 |
| With zstd, and its share of the bytes | 0.24; 40% | 0.95; 30% |
| With gzip | 0.43; 45% | 2.2; 37% |

Most of that text has a letter beyond ASCII, and folding its case built a new string each time. It now does so only if a letter changes.
With ASCII folded a word at a time, and the JDK's search of strings, `contains` took 1.1 s on those rows (four cores for five nodes; median of four). Neither change was told from the noise alone.
Fetching the next window while one is searched gave 0.9 s, with 1.0 at worst. `where` took 0.6 and then 0.75 s, so the host's noise is as large as that gain. A page still has one worker, for the lookups' sake.

On other text, with `ß` or `Ä` in most rows, `contains` still took 3.4 to 4.1 s (`experiments/feeds/features.py FOLDER PORT 1M filters`, 1M rows of 135 MB on six busy cores).
A table for the letters of two bytes brought that to 0.74 and 0.98 s, and 1.1 at worst. The old and the new folding agreed on five million random texts, malformed ones too, which matters for stored keys.
`where` took 0.34 to 0.47 s. Single lookups of that table had a p99 of 1.3 to 2.3 ms beside searches, and 1.5 to 2.8 without.

## Compression

One stream for the whole reply, on one worker. Packing each slice by itself would be parallel, but several gzip members in one reply are not safe with all HTTP clients, which may stop after the first.
Joining raw deflate blocks needs a sum of CRCs, which the JDK lacks. So a client that offers only gzip gets about 65 MB/s of rows, which on a fast link is slower than no compression.

The `ETag` is weak, since a fold changes the order of a version's rows.

## What was run

DuckDB 1.5.1 read an export from a pipe and from a Parquet file. Its reading of the URL was not tried: the build at hand refuses its own HTTP extension as unsigned.
