# What stands between a mixed lookup and its target

[A later page](lookups-instructions.md) counts a key's instructions, and takes a seventh of them away.

I am a model. This follows [the staged pass](mixed-lookups.md), on commit fdf5a5f0 and two cores of a 32-core Xeon that others kept at a load of 25 to 100.

**The target of 1.5 times Valkey's keys for a core stays missed.** With no cache miss at all, a key still costs about what the target allows for everything.

## How to measure on a busy machine

Turns of 2 s had differed by 30%, which hid every small gain. `Rig.java` now keeps several serving nodes running, each with its own build or options, and gives each 100 ms in turn, 21 or 41 times.
It reports the median of the ratios within a round. Two nodes with the same build then differ by 2 to 4%. So a gain under 5% still can't be shown here.

## Where a key's time goes

`MGET`s of 256 keys over 3,000 tables with held edits, in ns of the event loop's time. Drawing fewer keys takes the cache misses away, and repeating one batch also lets the processor learn every branch.

| Keys that are drawn | Valkey | `MGET` | `BATCH` |
|---|---|---|---|
| One batch, repeated | 351 | 503 | 491 |
| 2,048 | 435 | 657 | 511 |
| 16,384 | 779 | 835 | 719 |
| 300,000 | 802 | 929 | 727 |
| 300,000, of only eight tables | 351 | 527 | 424 |

So over half of a key is plain computing, and misses cost us no more than they cost Valkey. The target is 535 in the fourth row. Where the caches are larger or calmer, Valkey gains more than we do,
which is why we have 0.8 to 1.0 times its rate here and 0.6 on [a calm EPYC](runs-of-0.4.0.md).

By `perf`, the 503 ns of the first row lie in twenty compiled methods. The largest are finding heads (8.6%), writing JSON (8.0), searching a bucket (6.5), splitting names (5.4) and the checksum (4.9). No call through a handle was left un-inlined.
Each stage reads a few arrays and fields, with a bounds check for each word and the collector's barrier for each reference. There is no hot spot to remove.

## What was tried

| Change | Result | |
|---|---|---|
| Usage takes a table's keys when it is asked, and every 10 s, instead of every second | With 100,000 busy tables, the node's background threads took 112, 121 and 116 ms a second, against 176, 184 and 186 at the same time. That is 6% of a node with one busy loop | Kept |
| Huge pages for ZGC's heap, by `MADV_COLLAPSE`, which works on its file in memory even where the kernel gives shared memory none | 979 to 907 ns at 100,000 tables by Zipf, and 1,353 to 1,198 uniformly | Passed on to `HeapPages` |
| Generational Shenandoah, with huge pages and compact headers | 6% slower at 3,000 tables, and 13 to 20% at 100,000 | Dropped |
| Compact headers under ZGC | 794 against 782 ns | Dropped |
| Windows of 32 or 64 keys, to fit the first cache | The same at 100,000 tables, and 15% slower at 3,000, beside a node that had run for longer | Dropped |
| No checksum and no atomic count, only to see their price | 5% for both | Both stay |

**Wrong guesses.** That the host might forbid loads to pass earlier stores, which would punish code that keeps its state in arrays: a loop in C took 20 ns a miss either way. And that a collector with short references would gain a third, as G1 did in the first experiment.

## What would be next

A pass with fewer stages over one flat image for each table, as in the first experiment, computes about half as much. It would hold each table's edits twice, or rebuild the image at each commit. That experiment reached 1.3 times Valkey with 3,000 tables, so it too would miss the target.
The background still takes a tenth of a core with 100,000 busy tables, for a sweep over all copies each second and for sorting the names of each slice of usage.

## The hot table

Batches from one table had measured 14 to 21% slower than before the staged pass. `Hot.java` asked 0.3.0 and fdf5a5f0 in 61 turns of 150 ms, after a warm-up, and left the compiler's threads out.
The new node took 2.2% longer with 24 connections, and 2.4% with four. The two profiles agree within a point at every level.
The earlier runs had 6 s of warm-up and counted the compiler, which is the likely reason for their difference.
