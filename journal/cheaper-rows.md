# Fewer cycles for a row

## The problem

With [row files](row-files.md) the main job took 15 s, and more threads only broke the lookups' guard. The machine is bound by its CPUs. About 27 of its 32 cores can be busy
before woken threads queue, the load takes 11 of them, and so a replace in 8 s may cost 128 CPU seconds. It cost about 250.

## One thread's time for a row

Nanoseconds of CPU, from a microbenchmark of the product's classes on the benchmark's rows. The machine was busy, as it is in the job, and figures moved by a third between runs.

| Stage | Runs | Before | After | The change |
|---|---|---|---|---|
| Parsing | Once | 50 | 25 | `PlainLines`: a line without quotes is copied whole, and its separators become lengths |
| Packing | Once | 75 to 100 | 30 to 35 | Columns in place of Zstandard |
| Unpacking | On each copy | 27 to 32 | 13 to 16 | The same |
| Groups | On each copy | 10 to 14 | 14 | |
| Hashes | On each copy | 36 to 45 | 26 | Groups copied 16 KiB at a time; sums by CRC after sorting |
| The same | | 26 | Not told from the noise | In the pass that unpacks |
| The index | On each copy | 36 | 22 | Smaller working arrays |
| The same | | 22 | Not told from the noise | A Bloom filter for each line in place of a print for each slot; the pieces' misses overlapped |

Loading a piece's lines ahead of the inserts gained nothing (26 to 39 ns against 21 to 27), and went. So did `Blanks`, on reasoning: it wrote each page of the index twice.

## Columns

Zstandard spends its time looking for matches, and digits have none. A frame is now taken apart, and each column keeps only its varying bits (`Long.compress`), or
becomes a dictionary, or stays text for Zstandard. Three of these shapes were made up for the comparison, so as not to tune to one.

| Rows | Text, bytes | Packed before, and after | Parse and pack, ns | Unpack, ns |
|---|---|---|---|---|
| The benchmark's | 27 | 11.5, **9.5** | 150, **55 to 65** | 27 to 32, **13 to 16** |
| A sorted catalogue with four columns of few values | 59 | 14.9, **9.8** | 295, 300 | 60, 73 |
| Hosts, addresses, teams and hexadecimal ids | 75 | 35.9, **26.5** | 300, 315 | 56, 96 |
| Wide, hexadecimal | 402 | 213, 213 | The same code | |

So tables of text gain bytes and no time, and unpack more slowly. Short cells have since been copied by the word, which was not timed.

Keeping the rows packed in the copies would spare the unpacking and half of the fresh pages, about 40% of a copy's work. A lookup would then decode a row from several cache lines and a
frame's masks, each with its own check. It was not built, because lookups already miss their targets against Valkey.

## The whole job

300M rows under the load with 5,000 tables, one run each on an otherwise idle machine. `wait` is the seconds for which the virtual cores waited for the host's in that run, and
it explains as much as the variants do. [The patches](../experiments/yielding/README.md) have the switches.

| After columns and plain lines | Parsing and copy threads | Live, s | After the last byte | Lookup p99, ms | Wait |
|---|---|---|---|---|---|
| `nice`, the machine's first run, with fresh memory at 0.1 GB/s | 5, 4 | 28.4 | 19.9 | 8.1 | 72 |
| `nice` | 5, 4 | 14.7 | 7.5 | 5.6 | 9 |
| `SCHED_IDLE` | 6, 6 | 12.7 | 5.3 | 7.6 | 10 |
| `SCHED_IDLE`, all in one session | 6, 6 | 12.9 | 6.0 | 5.0 | 1 |
| `nice`, and turns of 0.1 ms | 6, 6 | 11.5 | 3.3 | 5.9 | 3 |
| `nice`, all in one session | 6, 6 | 11.0 | 3.0 | 9.3 | 3 |

Linux groups threads by session, and each node has its own. So `nice` only ever ranked a node's threads among themselves, which is why it seemed not to work.
`SCHED_IDLE` needs the load generator in the same session too, and starves the upload. Short turns work across sessions, and were kept, for all of a node's threads.

| After the rest | Threads | Live, s | After the last byte | Lookup p99, ms | Wait |
|---|---|---|---|---|---|
| Two slices of 1 MiB in flight to the store's disk; the machine's first run | 5, 5 | 15.0 | 6.9 | 6.0 | 52 |
| Four of 2 MiB | 5, 5 | 11.7 | 3.5 | 5.9 | 44 |
| That, and each copy builds its whole index | 5, 5 | 11.7 | 4.0 | 4.6 | 16 |
| That, with the index shared, and the kernel's own turns | 5, 5 | 10.8 | 3.5 | 5.1 | 7 |
| Four of 1 MiB, and row files of 32 MiB | 5, 5 | 10.1 | 2.9 | 4.5 | 1 |
| Four of 2 MiB, and row files of 32 MiB | 6, 7 | 9.5 | 1.9 | 5.6 | 2 |

A wrong guess: that the store's slices set the pace of arrival, since the disk wrote a flat 420 MB/s. The file took 7.2 to 8.3 s to arrive with any of them, so they stay as they were.
The builder's event loops spend 6 to 7 s of CPU, most of it in the kernel's copy from one socket.

## The index: shipped, or built on each copy

Three copies start at different ones of the index's 32 files (`SharedWork`). At first a copy asked its two partners if bytes had
lately come faster than it made them. Now it asks those on its own host. A partner that is making the file answers when it is done. Nobody depends on a partner, so a lost one costs only its timeout.

On one machine that saved 0.5 s after the last byte and no CPU: shipping 3.7 GB over loopback costs about what building it does. An index made by the builder would
cost a fourth hashing and half as much shipping again. Over links of 65 to 135 MB/s, the 0.93 GB of 150M rows take 7 to 14 s, so there copies should build it.

### On 20 machines

One plain replace of 150M rows under the load for each choice, forced by [a patch](../experiments/link-pace/README.md). The first two columns run from the moment when the index is asked for.

| The index | Until the median copy starts its last file, s | Until live, s | A copy's extra bytes | Whole replace, s |
|---|---|---|---|---|
| Built on each copy | 1.7 | 3.8 | None | 30.1 |
| Fetched from two partners | 6.5 | 21.6 | About 0.6 GB | 45.4 |
| Chosen by the paces, in five replaces | 1.5 to 2.7 | 4.5, 5.6, 5.6, 9.5, 11.7 | Up to 0.75 GB | 37.4 to 55.9 |

Building wins there, and in the three runs by `almanac upload` 16 to 18 copies of 20 never chose otherwise. But those that did were among the last to finish, so the choice seems to cost 1 to 8 s. In the run of 11.7 s, the two
copies that ended last, by 4 s, had both fetched. So between hosts copies now always build, and the paces are gone. That has not run on 20 machines again. A partner's
wait for its own turn may be what the paces miss; that was not traced. The whole replaces differ mostly by how the hosts treated the slowest machine.

## Where the time still goes

CPU seconds in the run of 9.5 s: the copies' bulk threads 103 (25 of them in the kernel, for fresh pages), the builder 43, the store 8, the sender 3. That is 157, against
the 128 that 8 s allow. The profile of a copy is flat: no method has more than 7%.

## Against the release

Five runs of 43c54355 in turn with fdb2d03, at 100,000 tables: 11.06 s at the median against 16.42. [The docs](runs-on-one-machine.md#the-main-job) have each run. The one outside
the guards was not traced. The other cases there ran on 57f1b564, and the formats and the paced upload on 79544659.

A nightly file then proved slower than a full one: 13.2 s, with the builder's five threads all busy at 287 ns a row and the copies idle. Comparing now has twelve. That took 9.0 s on another machine.

The Java client loaded 100M rows in 11.7 s, of which it spent 9 sending, with 19 CPU seconds of its own. Release 0.1.0 took 5.5 s elsewhere, in a plain request. The two
have not run in turn, and the gap was not traced.

Release 0.1.0's paced uploads, 300M rows over 60 s with 180,000 racing edits, were live 9.7, 10.0, 10.3, 17.8, 19.4 and 22.1 s after their last byte, and in two of them all edits waited 6 to 7 s.
Its wide rows took 19.7 and 29.8 s. Today a builder's unsynced files were seen to go to the disk in one burst of 1.7 GB/s, which held a small sync for 518 ms. 0.1.0's spills were such files,
so that may be the stalls' cause. It is not shown.

The paced upload has now run for its ten minutes, once. It was live 6.1 s after its last byte, and no edit waited over 0.63 s. The kernel made no direct reclaim in that time, so
that is not what the waits of 0.5 s were. Neither they nor the 6.1 s were traced. The kernel counted 84 GB written by the store in those ten minutes, 140 MB/s, where the whole disk
takes about 25 MB/s under the load alone. So that count overstates small synced writes, and with them the store's share of a replace.

## A bug on the way

Without prints, any slot with the same tag was taken for a repeated key's first row if its group had that key. It could be the group of a later row, and the repeat went unreported.
`RowSetTest` found it. With prints it had needed 32 more bits to agree.
