# The main job: fresh memory and cold code

A model measured and wrote this. It follows [the round](main-job-cpu.md) that left the job at 6.5 s, a fresh machine's first run at 9.9, and a cluster's first quiet load at 4.9.

"In the job" is 300M rows on 32 virtual cores of an EPYC, under the full rates on 2,000 tables, traced by `experiments/intake/phases.py`, which takes about a core itself.
Each such figure is one run. "Alone" is on six cores of a busy Xeon, with old and new in turn in one process, by `Indexes.java` or `Packs.java`.

## Fresh memory

A fresh machine's first run took 13.7 s, of which 8.0 came after the last byte. The copies took 159 CPU s, where they usually take 53. They fill 16 GB that the machine has never used, and the host must find each page.

| Option | Verdict |
|---|---|
| Touch that much and free it again | It keeps no memory, but a host may take the pages back, and the job still clears them. Not built |
| Blank files that go at the trash's pace | They would serve a benchmark's replace, and not the next night's. Not built |
| **Blank files that stay while memory is ample** | Chosen |

With `BlankFiles`, another fresh machine's first run took **6.1 s**, and the copies 46 CPU s. Lookups had a p99 of 3.0 ms, and edits were visible in 47.
In memory that had been used, the copies' streams and index took 18 CPU s where they had taken 23. The time didn't show that: 6.4 s with blanks, and 5.9 without.

**The price** is the size of its largest table on each node, 5.3 GB here. That is the room which a replace needs anyway. Blanks are made while 40% of the RAM disk and of the memory is free, and go below 30%.
A node counts its own as free, but not those of a neighbour on the same RAM disk. Copies on a real disk get none.

## Cold code

Each step of a cluster's first upload, 100M rows into one copy, in ms:

| | A calm host | A busy host | That host, with `Rehearsals` | Cause |
|---|---|---|---|---|
| Until rows are read | 830 | 790 | 400 | The nodes load 2,400 classes during that upload, and link their lambdas |
| The first chunk | 840 | 930 | 70 | All parsers start in the interpreter |
| The rest of the file | 1,900 | 2,610 | 2,800 | Partly fresh heap: with G1 and huge pages 1,450 on the calm host |
| The index | 770 | 640 | 680 | Its first partitions run uncompiled. It had 8 threads on the calm host, where 20 took 550. It now has up to 16 |
| All else | 560 | 610 | 570 | The committer's first rebase takes 190 to 240 |
| In all | 4,900 | 5,570 | 4,520 | |

With 10M rows on six cores, 8 s after the start, it took 2.94 and 3.15 s without the rehearsals, and 2.03 and 2.16 with them. So they gain a second. **The target of 2.2 s is missed.**
They run in any cluster, on nodes with a heap of 4 GB, once eight cores are idle.

| Idea | Finding |
|---|---|
| No profiling tier; fewer parsers | 4.48 and 4.43 s, beside 4.46 |
| The parallel collector or G1, with huge pages | 4.04 and 4.09 s. In the job G1 gained nothing, and it pauses |
| A builder that touches 2 GB at its start | 5.05 s beside 4.52, on the busy host. Undecided |
| Rehearsing the index | Not built. It might gain 0.3 s once, but would add a kind of source to the profiles that lookups are compiled from |

**A wrong guess: cold code slows the main job's first gigabytes.** The first three tenths took about 550 ms each and the last 450, also in a second replace, and also when the builder paused the body for only 75 ms.
So the socket itself is slower there. The sender's file may get the more scattered pages first; that is unchecked.
The compilers do take 5 to 9 CPU s in the job. A log showed over forty methods on each node meeting a branch for the first time, and hardly any of the loops over rows.

## Each change alone

| Change | Gain |
|---|---|
| Keys of one length are hashed with their end mark in place | The index: 27.9 to 26.6 ns a row |
| A sieve of bits finds rows that may repeat, in the pass that counts them | To 24.6. The last round had lost this in its noise |
| Groups and entries are worked out in loops of their own | To 23.3. The index's bytes are the same |
| A word is loaded, checked and squeezed in one loop; the same end mark for stripes | Packing: 3%, which is within the noise |
| The thread that joins a piece also sums it and looks for quotes | Those were 2.0 of the 2.4 CPU s of the one thread that cuts. Not timed alone |
| Rows placed and written in one loop; batches of 256 or 2,048 rows | 0.95, 0.94 and 1.07 times packing's time, beside a control of 0.96 to 1.0. Dropped |

## Each stage beside its roofline

With blanks and the cheaper index, and before the survey of pieces. The job took 6.1 and 6.4 s, and 5.3 as a cluster's second replace.

| Stage | CPU s | Time, s | Bare | What bounds it |
|---|---|---|---|---|
| The sender | 3.1 to 3.4 | 4.4 to 5.3 | 1.4 to 2.1 s | One thread in the kernel, under BBR. It waits 0.6 s for a core, and 0.5 to 0.7 for the builder's window |
| The builder's loops, in and out | 5.5 to 6 | | 2.3 | Copies through the kernel |
| Joining and cutting | 5.3 | | 1.5 | Passes over memory |
| SHA-256 | 5.3 | | 4.5 | The instruction |
| Parsing and packing | 20 | | 4.5 | Scalar instructions |
| Sealing and storing | About 9 | 0.06 to 0.1 after the last byte | 2 | Copies |
| Three copies' intake | 7 | | 4 | Two copies in the kernel, one in Java, and two sums |
| The index | 11 | 0.7 | 3 | No loop has over a sixth |
| Rebase and commit | | 0.3; 0.16 the second time | 0.15 | Cold code |

Less the load's share, that is roughly 265 ns a row, against a target of 250. The load takes about 11 more cores throughout.
[The full job](main-job-runs.md), with all of these changes, was slower: 6.7 s and 325 ns.

## Where threads run

In a model in C, a thread woke in 10 µs beside busy cores and in 34 on idle ones. So this kernel seems to wake threads on busy cores, and about seven idle in the job.

| | Live, s |
|---|---|
| G1 on the builder, as in the next two; under perf | 6.17, 6.20 |
| All bulk threads under `SCHED_IDLE` | 6.44, 5.58 |
| Only the builder's | 5.87, 6.40. The socket was faster, and the body was paused for as much longer |

I then gave one cluster 27 replaces of 150M rows, in turn as it is, with a loop that doesn't sleep, with idle parsers, with a core for each, and with bulk threads on 20 cores.
The host took a third of the time away, and each way ranged over at least 4.3 to 5.9 s. Once it was calm, the first two took 2.71 and 2.82. So nothing was changed.

Indexing while rows arrive was again not built. Only about half of the index's 11 CPU s can be done before the number of rows is known, and by my sums the slower arrival would take back half of those 0.3 s.

## Not explained

On one machine, with 4 s between replaces and fast deletion, the second to seventh each took 26.6 to 28.2 s. The store got a flat 140 MB/s. That looks more like the disk's allowance than like `BulkPace`, whose rate would have grown,
but neither was recorded. On the next machine, with 10 s between them, four second replaces took 5.3 to 6.4 s, and `BulkPace` made no cut.
