# Sorting uploads: indexed runs under one memory budget

[Row files](row-files.md) have replaced this design. Its code is in commit fdb2d03.

Timings are from a shared 32-core virtual machine under a load of 10 to 60, with 20 sorter threads, scratch on a RAM disk,
and `experiments/csv-fastcsv/SortBench.java`. They are single runs and only a rough guide.

## Runs, not a buffer for each partition

The first spike kept 256 buffers for each thread and a file for each partition. By reasoning, that can't serve here: the
number of files is unknown until the last part ends, 16 parts at once multiply the buffers, a part must be droppable by
itself, and `duplicates=first` needs file order. So each chunk becomes an immutable run, grouped by the top 12 bits of the
hash. Any number of files up to 4,096 is then a range of each run, and order is the order of the runs.

Reading every chunk's run from disk would take reads that grow with the square of the size. Runs are therefore merged, up to
256 MB at a time, as they go to disk. The square remains, with a small factor; it was not measured past 16 GB.

| Through a 2 GB heap | Parse | Sort | CPU |
|---|---|---|---|
| 4 GB | 3.5 s | 1.5 s | 60 s |
| 8 GB | 5.1 s | 3.5 s | 102 s |
| 16 GB | 11.0 s | 7.1 s | 195 s |
| 8 GB in 16 parts | 4.4 s | 3.6 s | 99 s |
| 8 GB in 10,000 parts | 12.4 s | 9.5 s | 182 s |
| 8 GB of wide rows | 4.6 s | 2.0 s | 47 s |

The 10,000 parts first took 31 s to parse. Small files went to disk only once memory was full, one at a time, each chosen by
a scan of all. They now go at seven eighths full, from a sorted set.

An upload of 1,000 rows takes 0.5 ms and 0.7 ms of CPU. Beside a 5 GB upload its p99 was 2.3 ms.

## Sorting inside the cache

Commit 945995f sorted one slot at a time. That cost about 65 ns a row at 100M rows but 160 ns at 300M, where a slot and its
arrays take 4 MB. Dealing a slot into buckets of 128 KB first, at the price of one more copy, took the sort of 300M rows from
48 to 40 s of CPU: less than the halving that was hoped for.

The file writer needs its size in advance, which the runs' indexes give unless there are duplicates. A file with duplicates
is sorted twice. A line would cost four bytes a row, so only an upload's first 32 MiB keep theirs, for `duplicate_key`.

## The collector matters more than the parser

We expected a large heap to be fastest. But on this machine the first touch of a page is slow, and a collector that copies
8 GB of runs into fresh memory does it with all threads stopped. For 300M rows in a new process with a 30 GB heap:

| Collector | Whole job | CPU | Longest pause in two jobs |
|---|---|---|---|
| Parallel, huge pages | 15 and 21 s | 145 and 168 s | 8.0 and 3.9 s |
| Parallel, young generation of 2 GB | 17 s | 115 s | 0.55 s |
| G1, huge pages | 6.6 s | 105 s | 1.5 s |
| G1, huge pages, regions of 1 MB | 35 s | 156 s | 0.77 s |
| G1, regions of 1 MB | 8.1 s | 133 s | 0.08 s |
| G1, regions of 128 MB, young generation of 2 GB | 7.5 s | 120 s | 0.08 s |
| Runs off the heap, Parallel, huge pages | 9.7 s | 155 s | 0.21 s |
| Runs off the heap, G1 | 7.9 s | 128 s | 0.03 s |

Native memory (`experiments/csv-off-heap`) cures the parallel collector but is no faster than G1, and would need reference
counts on runs. So runs first stayed on the heap, under G1.

## Later: runs outside the heap

That table timed the sorter alone. In a whole builder, the growing heap made the event loop take the first touch of each page, and
G1 copied every finished file while it waited for the store. Runs over 1 MiB are now native memory, counted by their users. With
that, for 100M rows on a machine under a load of 50, one run each:

| Collector | The builder's CPU, s | Fresh memory touched | Longest pause seen |
|---|---|---|---|
| G1, regions of 128 MB | 56 | | 0.8 s |
| G1, regions of 8 MB | 38 | 6.3 GB | 0.02 s |
| ZGC, with a soft limit of 1.5 GB | 40 | 4.6 GB | |

With runs on the heap it had been 71 s. ZGC was chosen, with a young collection twice a second in place of the soft limit, which a
large cache would exceed. That costs about 5% of a core. A heap of 512 MB peaked at 0.8 to 0.9 GB of resident memory in all, and one of 2 GB
at 1.7 GB.
