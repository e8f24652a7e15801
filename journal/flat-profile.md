# A flat profile: what is left in the main job's data path

I am a model. This follows [the table of where the time goes](where-the-time-goes.md). **The aim was 4.0 s in place of 4.9, and it is missed.**

Unless a figure is called calm, it is from six cores of a Xeon that eight other jobs kept overloaded. There I trust only processor time, and ratios of builds that ran in turn in one process.
The scripts are in [experiments/bulk-threads](../experiments/bulk-threads/README.md) and `experiments/intake`.

## Why the socket costs twice the bare figure

The bare figure was of an easier case. The benchmark keeps its file on a RAM disk, in pages of 4 KiB that nobody has read yet, and `sendfile` must look up, lock and mark each of them.
These are the sender's CPU seconds for 8.1 GB, by `experiments/intake/socket.c` with a file of 2.8 GB, three times each.

| The file | First reading | Later readings |
|---|---|---|
| On the RAM disk | **2.2** | 1.4 to 1.6 |
| In the cache of ext4, which keeps large pages | 0.8 to 1.1 | 0.8 to 1.1 |

So most of the sender's time is the benchmark's own, and no receiver can spare it. I left the benchmark as it is, so that releases can still be compared. `--csv-dir` puts the file elsewhere.

The receiver has a limit of its own. It took 2.4 to 3.3 s when it read into 48 MB of buffers in turn, as the builder does, and 1.6 to 1.7 s with one buffer that stays in the cache. Two thirds of its time is the kernel's copy.
Huge pages for those buffers changed nothing. Receiving into one buffer would leave the loop to copy each piece out itself, which by my sum takes what it saves, so that was not built.

## The profile

With every small loop kept from being inlined, no part of the builder but SHA-256 has a tenth, and no part of the index a sixth.

| Parsing, packing and hashing | Share | The index | Share |
|---|---|---|---|
| SHA-256 | 31% | Hashing the keys | 15% |
| Hashing the keys | 8% | Counting each line's rows, and the sieve for repeats | 14% |
| Noting the cells' bounds | 7% | Sorting rows into groups, with its misses | 16% |
| Writing rows into their stripes | 6% | Checksums | 10% |
| Copying the text and the blocks | 6% | Placing rows, and packing lines | 16% |
| Taking columns in hand | 5% | Copying blocks | 8% |

## What gained

Neither change moves the main job by more than about 20 ms. No stored byte changed: the checksums of the row files and of the index were the same as before.

**Learning a codec on all the threads that wait for it.** One thread learnt every column under a lock, while all other parsers stood still. They now each take a column.
The first form used futures, which the engine's rules forbid, and for a quarter of an hour it broke `ArchitectureTest`. It now uses only locks, as it did before.

| Until six threads have packed the first chunk, ms | Before | After |
|---|---|---|
| Digits | 88, 81, 67 | 66, 64, 57 |
| UUID keys | 55, 51, 50 | 41, 39, 41 |
| Host names | 90, 86, 74 | 55, 52, 55 |
| 50 columns | 257, 275, 242 | **93, 92, 112** |

**Hashing long keys of one length without writing them out.** For UUIDs, the index spent half of its time on unpacking each key into bytes and hashing those. It now expands two words of all keys at a time and feeds them to the hash.
That took **47 ns a row in place of 61**, with 72 million rows. It serves keys of up to 63 bytes, and leaves the main job's 12 digits as they were.

## What lost

**Loading the cache lines that are about to be written.** The parser read one word from each line that the next window's bounds would fill, and the packer one from each stripe's next line. It is `load-ahead.patch`.
On the Xeon, parsing and packing then took 0.92 to 0.94 of their time for digits, 0.95 for UUIDs and 1.04 for 50 columns, and I meant to keep it.
But in the calm runs below, the parsers took 22.7 to 24.8 CPU s with it and 22.7 to 24.9 without, and their mean was 2% higher. Later a build with the same parser also gave 0.95 on the Xeon, so that gain may have been noise.

| Idea | Ratio, or finding |
|---|---|
| The keys' hash in vector code, with its wide products made of 32-bit ones | The index 1.20 |
| The way of the long keys for short ones too | The index 1.09 |
| Working out each row's line in a vector loop first | The index 1.03 |
| Loading a group's rows ahead; no test for a full group; masks in place of checks of bounds | The index 0.98 to 1.01 each |
| Two slots of a line at once, with two more such changes | The index 0.95, but only where an entry has just 32 bits. Not kept |
| No sieve for repeats, to see what it costs | The index 0.89 |
| Loading a frame's blocks or the text ahead, and copying the text in steps | 0.98 to 1.01 each |
| The packer's hashes in four loops | 0.93 and then 1.04 |
| Huge pages for the builder's heap, no safepoints in loops, more unrolling, or narrower vectors | All within the 75 to 86 ns of the build as it is |

I also suspected that the index's code is compiled anew in a first replace, since the serving nodes' compilers were busy then. Their log showed that they were compiling lookups and HTTP.

## On a calm machine

These are three runs each of e8c61701 and of the new build, in turn, on 32 cores of an EPYC. The new build had the load-ahead patch, and other people's work of that hour.
`ways.py` ran the full rows and rates, but on only 1,000 tables, so the nodes' code was much colder than in the headline's runs. The machine's first run took 48 s to set up, and met my deadline before its replace ended.

| The first replace of each run | e8c61701 | New |
|---|---|---|
| Live, s | 5.97, 5.84 | **6.46, 6.30, 6.14** |
| Sent, s | 4.61, 4.77 | 5.16, 5.01, 4.86 |
| The compilers of all processes, CPU s | 16, 18 | 19, 19, 20 |

**The new build was slower in each.** I don't know how much of that is the patch, and the build without it was not run at full size.

Each run went on with replaces in which some threads could also use the reserved cores. Five of those 14 took 6 to 14 s to send, with no more CPU time for the rows. That looks like the slow disk, but it wasn't traced, and this table leaves them out.
These replaces have warmer code, and a sender whose file has been read before.

| On all cores | Sent, s | The builder's loop waited for a core, s | Lookups' p99 in the seconds of the replace, ms |
|---|---|---|---|
| No bulk thread | 3.97, 3.75 | 0.9, 0.8 | 1.8 to 2.4, and 3.1 with the index on all cores |
| The builder's loops | 3.46, 3.60, 4.24 | 0.5, 0.4, 0.5 | 2.0 to 3.3, but in one run 5 and 43 |
| The parsers, with turns of 5 ms | 4.43, 3.99, 3.84, 3.68 | 1.4, 1.0, 0.8, 0.7 | 2.3 to 3.8, and in one run up to 8.1 |

| The index's threads, in all 14 | The index, ms |
|---|---|
| As they are | 627, 655, 657, 814, 892 |
| On half of the reserved cores too | 610, 658, 748, 805 |
| On all cores | 597, 616, 624, 645, 684 |

So the idle cores buy 0.1 to 0.2 s, which is within the spread of these runs, and they cost the lookups their 2 ms. Nothing was changed. On a machine that only serves, the index is also the very work that those cores are kept from.
`SCHED_IDLE` was left out, since a node without privileges can't undo it.

An earlier call, with seven replaces to a run, gave nothing. Its script reported only at the end, and the runs met their time limit first.

## What stands in the way

- **Both ends of one socket take 2.7 to 3.1 CPU s**, and wait 0.3 and 1.4 s for cores in a first replace. Sending can't fall much below 3.5 s while the file lies in small pages and one thread copies all of it.
- **The rest is flat.** Parsing and hashing take 23 CPU s, the index 11, and the other bulk threads, which mostly move bytes, 20. None of a dozen changes to their loops gave more than the noise.
- **A first replace is about 1.3 s slower than later ones** in these runs. Its sender costs 0.4 s more, and the compilers take 16 to 20 CPU s on the bulk cores, against 5 to 11 later. That is the largest cost that I saw and did not attack. It was not measured with 100,000 tables.

zstd, Parquet and the mixed load were not worked on.
