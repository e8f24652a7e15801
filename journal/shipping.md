# Shipping a table: finished files, compressed where they cross a network

**Problem.** No data file can be finished before the upload's last byte, so the whole table crosses a link, a disk and another
link after it. Between machines a link carries about 200 MB/s, which makes that 47 s for 300M rows.

Unless it says otherwise, a figure is one run on a shared 32-core virtual machine under a load of 20 to 35, with all files on a
RAM disk. It is a rough guide. [experiments/shipping](../experiments/shipping/README.md) has the commands.

## Plain against compressed

Both are in the product, under `compress_data_files`.

| Case | | Plain | Compressed |
|---|---|---|---|
| 60M rows over three links shaped to 200 MB/s | Live, s | 21.6 | **16.0** |
| | After the last byte, s | 12.8 | **7.3** |
| | CPU of builder, store and copy, s | 42, 12, 13 | 44, 8, 13 |
| 100M rows on loopback and a disk, 16 build threads; otherwise idle machine | Live, s | 7.8 | 7.8 |
| | CPU of builder, store and copy, s | 51, 12, 13 | 66, 6, 13 |
| 150M rows under load on that machine, two replaces | Live, s | **9.7, 9.5** | 11.5, 11.6 |
| | Worst lookup p99 in 2 s, ms | **7.9** | 11.5 |

The last pair also differs in how the store paced its writes, and the machine's host was busy for both.

We expected compression to win on one machine too, by halving what the disk takes. It did not: it adds about 15 CPU seconds for
100M rows, beside the lookups. So it is on by default only where nodes have more than one host, or use S3.

Rows in hash order repeat little, and nearly all the gain is from entropy coding. On a 30 MB file of each of the benchmark's two
shapes, before files had a check for each bucket, with `zstd -b`:

| Setting | Ratios | MB/s packed | MB/s unpacked |
|---|---|---|---|
| Level 1, frames of 64 KiB | 1.90, 2.31 | 219, 176 | 1,134, 1,219 |
| Level 1, frames of 16 KiB | 1.89, 2.30 | 222, 123 | 694, 475 |
| Level 1, 64 KiB, matches of 7 bytes or more and a tiny hash table | 1.89, 2.37 | 373, 231 | 1,513, 1,234 |
| `--fast=1`, which has no entropy coding | 1.00, 1.34 | 438, 269 | 8,903, 824 |

The product takes the third way, with frames of 32 KiB and a table of their offsets. A patch or a rebase reads two frames for a key.
Compression wraps the store's interface, so the engine, the copies and backups see only plain files. The price is one more small
read the first time that a node opens a data file, or two if it is compressed. The saved parts of an upload are not compressed.

## Files, runs and differences

`Shipping.java` uses the product's parser, sorter and files on 40M rows, and checks that the copy ends with identical files. Its
links and disk (1.1 GB/s) are modelled, as queues with a rate. Nothing in it is compressed.

| Way | 2,500 MB/s, s | 200 MB/s, s | CPU of builder, store and copy, s | MB into the store, and out |
|---|---|---|---|---|
| **Finished files** | 1.8 | 13.0 | 6.9, 0, 0.4 | 1,260, 1,260 |
| Runs as they arrive; finished files to the store too | 2.3 | 12.1 | 7.6, 0, 4.0 | 2,391, 1,131 |
| Runs alone | 1.6 | 6.3 | 3.9, 0, 3.9 | 1,131, 1,131 |
| Differences, 94% of rows changed | 2.5 | 18.9 | 10.6, 2.3, 2.3 | 1,162, 2,422 |
| Differences, 1% changed | 2.3 | 13.3 | 7.9, 1.8, 1.9 | 12, 1,272 |
| The same, if the builder still has the old files | 1.8 | 7.1 | 8.2, 1.9, 1.9 | 12, 12 |

**Runs alone are the fastest, and lose all the same.** The store would hold no file that can be searched by key, and patches,
conditions, rebases and exports all read the base there by range. Each copy would also sort for itself, at ten times the CPU,
on the cores that answer lookups, and again whenever it is placed on a new node. Once the finished files go to the store as well,
the gain is 7% on a slow link and a loss on a fast one, and compression gains more.

**Differences win only if the builder keeps every table's last files.** Otherwise fetching them costs what it saves. Builders hold
only scratch today, and store nodes would have to understand rows. When most rows change, as in the main job, differences cost 40%
more. Reasoned, not measured: with many copies for each store node, the store's outgoing link is the bound, and then differences
would win on a nearly unchanged file even with the fetch. That is the case in which to look again.
