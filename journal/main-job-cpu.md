# The main job: fewer hand-offs, and a cheaper index

A model measured and wrote this. It follows [the first trace](main-job.md), which left the job at 8.5 s.

Figures "in the job" are of 300M rows on 32 virtual cores of an EPYC, under the full rates on 2,000 or 3,000 tables, traced by `experiments/intake/phases.py` and `laps.py`.
Before and after ran on different machines, and cheaper parsing and edits came between them. Figures "alone" are from four cores of a busy machine.

## What bounded it

**The idle cores were not free.** With 18 or 27 threads for the index, and under three scheduling policies, the job and its load kept 19 to 23 cores busy.
Every kind of thread waited for a core about as long as it ran. Those that hashed waited three to six times as long. Why the kernel leaves the other cores idle was not established.
So the job had about eleven cores for its 90 CPU seconds, and moving work from after the last byte to before it promised little.

The index seemed twice as slow in the job as alone because its threads also fetch and write. Timed apart, making it took 33 to 37 ns a row there, against 21 to 25 alone.

| Stage | Before | After | Bare |
|---|---|---|---|
| Sent, s | 5.8 to 8.1 | 5.0 to 5.2 | 1.4 to 2.1 for a socket under BBR |
| The body was paused for, s | 0.1 to 2.0 | 0.08 to 0.17 | |
| From the last file's arrival to the index, s | 1.5 to 2.0 | 0.86 to 0.91 | |
| Duplicates, rebase and commit, s | 0.32 to 0.44 | 0.22 to 0.27 | 0.15 |
| Live, s | 7.8 to 10.4 | 6.3 to 6.4 | |
| Lookup p99, ms | 4.8 to 14 | 3.1 to 3.4 | |

"After" lacks the first change below. The sender's thread and the builder's loop each still take 3.2 CPU s for the one connection, and wait about 1 s for a core.

## Each change alone

| Change | Before | After | Measured |
|---|---|---|---|
| **Reno is chosen before a connection begins.** A socket that began under BBR keeps its timer for each packet, so the earlier switch had gained little | 0.27 CPU s a GB to send, and 0.40 to receive and sum | 0.095, and 0.34 | Alone |
| A download is read by the thread that writes it, with no event loop | 0.79 to 0.90 CPU s a GB | 0.81 to 0.83 | Alone. In the job the copies' loops and streams took 27 CPU s while the file arrived, where they had taken 30 to 35 in a longer time |
| The index is written group by group, and a row goes straight to its slot | 26 to 29 ns a row | 20 to 24 | Alone |
| An index has 64 files, not 256. Asking for huge pages waits for every core, and holds up the process's other mappings | 1.3 to 5.3 s of a copy's threads | 0.4 to 0.7 | In the job |
| Eight threads for each copy, which make all their own files first | | | Only with the rest |
| The parsers also hash, and twelve pieces wait | The reader waited 0.3 to 1.0 s for hashes | 0 to 0.1 | In the job |
| The loop wakes every 2 MiB, not every 512 KiB | 2.2 s for 8 GB | 1.95 | A bare socket, medians of nine. In the job 5.10 and 5.02 s |
| No run is built when no key repeats | 49 to 115 ms | 18 to 36 | In the job |

**A hang that this found.** All partitions of an index had one size. Keys from a narrow range of hashes, such as a part of a small table's export, overfilled one, and its writer never ended.
A partition's size now follows from its own rows, and its lines are chosen by bits that the export's order doesn't follow.

## What gained nothing, or was not built

| Idea | Finding |
|---|---|
| Indexing while rows arrive | Not built. By my sums, inserting in place costs three copies 24 CPU s, against 17 for making and shipping afterwards. It would need a second way to index, and parts would not use it. It could now gain at most 0.9 s |
| `splice` on the loop, with the copy on other threads | The receiver took half the time, but 8 GB took 3.2 s against 1.95. A sender under BBR is slower when its packets are acknowledged at once |
| Reads of 1 MiB, and of 64 KiB | 2.8 and 1.9 s |
| `SCHED_BATCH` with long turns; bulk threads on 22 cores; G1 or the parallel collector with huge pages | One run each in the job. None changed the CPU time, and the host's noise hid the rest |
| `SCHED_IDLE` | The best of those runs, at 7.8 s, but on the quietest host. It would starve an upload beside a busy program |
| `sched_yield` every 100 µs of bulk work | In a model in C, the tail followed the cores that the bulk threads got, with or without it |
| Repeats found by a sieve of bits; hashes of one length hoisted; vector code for the waiting rows | Each within the noise of 25 ns |
| A huge page for a file's last stretch too | Within the noise |
| Four slices in flight at the store | 6.40 s against 6.44 |
| The JDK's sockets for downloads | Its TLS is [too slow](tls.md), so Netty's codecs run on the caller's thread |

## Other senders, and the quiet load

One run each, beside those of 6.3 to 6.4 s. curl was not timed.

| | Live, s | |
|---|---|---|
| `almanac upload` | 10.1 | Ten cores idled. Not traced |
| The Java client | 12.5 | It met slow fresh memory, and missed the guards. Its file had left after 8.9 s |

A quiet load of 100M rows into a new cluster took 5.03, 4.82 and 4.56 s, in turn with RocksDB's 5.63, 5.68 and 5.43. **That is 1.17 times, against a target of 2.5.**
The builder took 280 ns a row there, twice what it takes in the main job. It is the nodes' first upload, so cold code is the suspect.

## Left

[The next round](main-job-cold.md) took these up.

1. The first two or three GiB of a file arrive up to a third slower than the rest. That is not traced.
2. Where huge pages come from memory that the machine has never touched, they cost 1.3 to 3.8 CPU s a GB, not 0.15. Such a run takes twice as long.
3. The builder zeroes, copies, sums, scans and copies each piece in separate passes, for about 6 CPU s.
4. The committer's last round takes 55 ms.
