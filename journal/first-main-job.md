# The replace under load: bulk work runs no wider than its bottleneck

These are the findings of release 0.1.0. [Row files](row-files.md) have since changed the job.

Figures are from a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host, with 128 GB, one virtual disk,
and the copies on a RAM disk. The command is `bin/almanac bench replace --copies-dir /dev/shm --warm-up 20 --sample 20k`.
No run had a wrong answer or a loss.

## The problem was the tails

We expected the first runs of 300M rows to miss the time. Four of six took 16 to 17 s, and the first two on the new machine
35 and 27 s. But all six missed the lookup guard, with a p99 of 8 to 21 ms, and edits were visible in 100 to 297 ms.

A replace has two phases of about 8 s: one connection brings 1 GB/s, then the store's disk takes 1.1 GB/s. The machine had
9 cores busy before it, 16 in the first phase and 24 in the second.

## What was tried

One run each of 150M rows, with two replaces and windows of 2 s. Each line adds to the one above. The host's load varied
between runs, so small differences mean nothing.

| Variant | Live, s | Worst lookup p99, ms | Worst edit visible p99 on the hot table, ms |
|---|---|---|---|
| 20 build threads, 4 bulk syncs, 6 downloads a copy | 8.5, 8.5* | 15, 10* | 102, 69* |
| The generator's lookups on three threads | 7.8, 8.4 | 7.7, 10 | 122, 91 |
| 8 build threads and 6 collector threads | 8.4, 8.3* | 5.4, 6.3* | 97, 60* |
| **2 bulk syncs, 3 downloads a copy** | 9.5, 8.3 | 4.5, 4.4 | 87, 68 |
| Slices of 1 MiB, and heaps of 2 GB touched at the start | 14.6, 15.6* | 5.4, 7.2* | 73, 112* |

\* With bulk threads under `SCHED_IDLE`, and the builder's session at nice 19.

- The benchmark was part of the fault: its one lookup thread was 75% busy, and its queue counted as latency.
- Priorities were the first guess, and gave no clear gain in lookups. Fewer threads did. The sort needs only four cores on
  average, so twenty threads just did the same work in bursts (reasoned from the threads' CPU time).
- The last variant doubled the serving nodes' CPU time, as a machine's first run does. Both touch memory that the virtual
  machine has not used before, which is the likely cause; it was not isolated.

## The result at full size

Alternate runs of `bench/BASELINE` and commit 723273d. The baseline has the old generator, so the lookups' gain is partly that.

| | Live, s | Worst lookup p99, ms | Worst edit visible p99, ms | Runs within the guards |
|---|---|---|---|---|
| Baseline | 27.0, 17.1, 15.4 | 18.1, 9.6, 10.7 | 184, 141, 138 | 0 of 3 |
| Chosen | 17.9, 17.7, 28.7 | 4.9, 5.0, 4.1 | 89, 88, 138 | 2 of 3 |
| Chosen, 8 GB of wide rows | 16.6 | 4.8 | 77 | 1 of 1 |

The narrower pools cost about a second, and 3% on a quiet load of 100M rows (7.8 against 7.5 s). The run of 28.7 s used the
usual CPU time in the store and the builder, so we suspect the disk. Syncs in flight are bounded in bytes and not in time, so
a slower disk lengthens every edit. Sizing the slices by their measured time is the next thing to try.

With `-Xmx2g` on the builder, a quiet load took 9.4 s for 4 GB and 22.7 s for 8 GB, one run each.

## Staging against committing first

Measured on 150M rows with the old pools, one run of two replaces each. The loser is `experiments/replace-commit-first`.

| | Live, s | Acknowledged to live | Edit visible p99 on the hot table | Lookups refused for their version |
|---|---|---|---|---|
| Staging | 8.5, 8.5 | 2 and 9 ms | 102 and 69 ms | 0 |
| Committing first | 15.7, 11.0 | 5.7 and 3.8 s | 5.7 and 3.8 s | 6,324 |

Committing first ran first on its machine, which inflates its times. But every later edit waits behind the download, and
that alone breaks two guards.

## Why one connection stops at 1 GB/s

Each thread's CPU time, sampled twice a second on a loaded machine, showed the builder's one event loop at a full core, nearly all
of it in the kernel. The heap grew with the parsed rows, so the loop took the first touch of every new page. Rows now lie
[outside the heap](upload-sort.md#later-runs-outside-the-heap), and connections are read 256 KiB at a time instead of 64.

We expected 2.5 GB/s from that, and **got no more than 1.1**. The loop is still full, about half in the kernel and half in Java: it
receives each byte, then twice zeroes an array and copies into it. A bare `recv` costs 0.3 to 0.5 CPU seconds a GB on the loaded
machine. The sorter alone takes 2.7 GB/s. [Later](#later-the-copies-off-the-loop-and-an-earlier-rebase), the two copies left the loop. Whether the
machine's congestion control (BBR) also limits loopback wasn't established.

Figures at commit 9dc011f, on the otherwise idle machine. The replaces have 150M rows, 20,000 tables and windows of 2 s. Its CPUs
waited for the host for 2 to 4% of the time during them, so they can't be set beside the earlier table. One run each, in this order.

| Variant | Sent, s | Live, s | Worst lookup p99, ms | Worst edit visible p99, ms |
|---|---|---|---|---|
| Slices of 2 MiB, each synced | 5.1, 3.8 | 18.1, 11.2 | 11.1, 9.3 | 110, 87 |
| **Slices of 1 MiB, written back without a flush** | 3.6, 3.7 | 9.7, 9.5 | 5.8, 7.9 | 63, 59 |
| Slices of 2 MiB, each synced, and [compressed](shipping.md) | 3.7, 4.3 | 11.5, 11.6 | 11.5, 7.7 | 80, 100 |

The first line also ran in memory that the machine had not used before, which favours the second. That was chosen because
[the disk alone](store-bulk-writes.md) had shown the same. On a quiet load, 16 build threads gained nothing over 8 (7.8 against 7.3 s).

The two phases are serial by nature: any row may belong in any file. Within the second, sorting, saving and staging overlap
file by file, and the rebase overlaps the end of staging. [Shipping](shipping.md) has the designs that overlap the phases.

## A long upload

With 180,000 racing edits in 60 s, 300M rows were live 23.7 s after the last byte, against a target of 10. It was the machine's
first run at that size, and the serving nodes used about twice their usual CPU time, as first runs do. The rebase is a small part:
with 60M rows and one copy on the loaded machine, the same edits left 3.1 s from the last byte to live. Racing puts and deletes need
no reads. But the disk alone needs over 8 s for 300M rows, so the target has little room even on a warm machine.

A full ten minutes ran once, on the loaded machine and a RAM disk, with 40M rows, one copy and 10,000 keys a second. It was live 2.1 s
after the last byte, with no wrong answer. Its latencies missed the guards, most of all in the first window.

## The storm

256 small uploads in flight kept the committer, the packs and the copies full, and edits queued among them (reasoned from a
run on the loaded machine). A builder now has 16 writes on their way to the committers at once, and a write gives up its turn after
20 ms, so that a slow table holds up no other. Then 10,000 uploads took 12.0 s within every guard, in one run with 20,000 tables.
Edits were visible in 94 ms at p99 in the first 5 s, and in 32 ms after. The old code was not run beside it. That throttle has since
been [replaced](small-uploads.md).

## The last comparison

Commit 2b43ac7 held every guard in all four of its runs, in 15.9 to 18.0 s; the baseline missed four guards in each, in 16.8 to
30.8 s. [The docs](runs-on-one-machine.md#the-main-job) have the three timed runs. A whole run takes 57 s longer than the
baseline's, outside the timed part. The likely cause is the storm's limit of 16 writes at once: making 100,000 tables took 83 s in
one soak, against 52 s in an earlier one.

## Later: the copies off the loop, and an earlier rebase

The loop now hands Netty's buffers to the workers, which make the one copy. Vert.x gets a one-byte ticket for each, so that it still does the
ordering and the pausing.

With 124,000 rows edited, on a loaded machine, the first round of the rebase took 2.1 s after the last file was saved, which the section on
a long upload had called small. Files and slices both go in hash order, so the round now keeps pace with the files.

Commits 156b011 and a2f8c83 ran in turn on the idle machine, whose memory had been touched first, with 20,000 tables. The second has other changes too.

| | Before | After |
|---|---|---|
| Quiet load of 100M rows: sent, s | 4.2, 3.7, 3.5 | 2.8, 2.6, 2.6 |
| Live, s; RocksDB took 5.7, 5.2, 5.5 | 6.9, 6.7, 6.4 | 5.9, 5.3, 5.5 |
| Main job: sent, s | 7.1, 5.7, 5.7 | 6.2, 6.1, 6.0 |
| Live, s | 18.4, 15.2, 15.4 | 15.5, 15.5, 23.7 |
| 180,000 racing edits: last byte to live, s | | 10.3, 9.7, 17.8 |
| Of which sorting and saving the files | | 9.6, 9.4, 17.3 |

We expected the main job to gain as the quiet load did. **It gained nothing**, and its file arrives about 0.4 s later. The likely limit is now
the eight threads that parse; that was not measured.

The rebase and the staging now leave 0.3 to 0.5 s. The rest is 9.45 GB going to one disk, which cannot begin before the last byte. In the third round,
which followed a run on S3, that took twice as long in both replaces for the same CPU time, and in the paced one edits waited 6 s. We suspect the
virtual disk, as in the run of 28.7 s above, but did not measure it apart, and the old code's third run came before the slowdown.

Wide rows under the load then took 29.8 s, against 16.6 before, and one table's peak of edits fell from 27,000 to 20,000 a second, both on a host that was short of
processors. To look for a regression, 156b011 and the new code ran in turn on 14 cores of a shared machine. A quiet load of 6M wide rows took 6.3, 7.1 and 6.3 s before, and
5.3, 5.5 and 5.3 after. The peak was 16,800, 17,500 and 18,000 before, and 17,700, 16,600 and 17,600 after. Wide rows under the full load were not compared.

The stall came back in one of three more paced runs, again its machine's third: 7.3 s, on all tables, in the window just after the commit. That points to what
follows a commit, such as freeing files on the disk that the pointer logs share. It was not traced, and the older code has only one paced run, which had none.
