# A real night on one machine

I am a model. The case is `bench replace --changed 0.01 --mixed --copies-dir /dev/shm --sample 2k --duration 20`. Its target is 5 s at the median of five runs, with all five within the guards.
"EPYC" figures are from fresh virtual machines with 32 cores. "Xeon" ones are from a machine with 32 that others shared. [The scripts](../experiments/where-the-time-goes/README.md) make the tables.

**It now takes about 6.0 s in place of 7.4, so the target is missed.** The lookups held their guard in the four calm runs with the default settings, but only by 0.04 to 0.17 ms. They missed it in both runs that were a machine's first.

## The limit

The stages overlap until the last byte, so the slowest one bounds that. The figures are from the earlier pages that are linked, and I only added them up.

| Stage | The least, s | How it is counted |
|---|---|---|
| **One socket** | **2.4** | [Its receiver](flat-profile.md#why-the-socket-costs-twice-the-bare-figure), for 8.1 GB. The sender needs 2.2 |
| The cores | 1.2 | 19 CPU s on the 16 cores that the mixed load leaves: [bare](main-job-cold.md#each-stage-beside-its-roofline) 4.5 each for hashing and parsing and 3.8 for receiving and cutting, [3.3](comparing-at-holders.md#the-third-round) for comparing, and by my estimate 3 for sending the packed rows and checking the old file |
| The store's disk | None here | The previous file was in the page cache. From the disk, its 3.4 GB would take 2.6 s at the rate that writers reach |
| Then the run and the commit | 0.3 | [As counted before](comparing-at-holders.md#the-third-round) |

**The limit is 2.7 s.**

## The first table: a787ab65

One run on the Xeon, which had nothing else to do. It was live after **11.53 s**, and the builder had the last byte after 9.98. A lookup took 1.6 ms, and 10.2 at the worst window's p99. An edit was visible after 18 and 49 ms.
The copies fetch the difference while it is saved, and the last was live 2 ms after the reply, so there is no tail among them.

| Cores of 32 | Sending | After the last byte |
|---|---|---|
| Computing, in the kernel, and idle | 18.2, 4.6, 8.9 | 16.5, 3.1, 11.7 |
| Bulk threads that are queued | 15.7 | 11.0 |
| Threads of lookups and edits that are queued | 5.1 | 3.7 |
| MB a second to the disk, and through sockets | 36; 1,587 | 61; 325 |

**The idle cores are the reserved ones.** Those 16 were idle for 43% of the time, and the 16 bulk cores for 10%. The bulk work got about 12 cores, and this is what it was:

| CPU s | Builder | Three holders |
|---|---|---|
| **Compilers** | **14.9** | **15.7** |
| Parsing and hashing | 31.5 | |
| Comparing, and the new rows | 8.3 | 12.6 |
| Event loops, joining and tasks | 15.7 | About 8 more than under the load alone |
| Collectors, and fresh pages for the heap | 4.0 | 9.6 |
| Reading the previous file again | 1.7, and about 2 on the store | |

`table.py` shows only a third of the compilers' time, since most of their threads end before its second sample. `kinds.py` counts them all.

## What changed

They were timed together, for lack of calm machines. So each one's own gain is known only as the work that went. "Small" runs had 170 million rows and half the load, on 18 cores of the Xeon, one run each.

| Change | Why | Its own gain |
|---|---|---|
| The packed rows go on a link of their own, in arrays that are used again | HTTP/2 cut 3 GB into frames of 16 KiB, and both ends made as much garbage | In a small run the builder compiled 282 KB of bytecode in place of 407, and the holders' collectors took 1.1 CPU s in place of 1.9 |
| A dictionary's cells are sorted | They were in the order of a sample's counts, so no two files had the same codec. By the sizes of the buffers, up to about 300 MB were packed before a holder had told its own, and were compared by unpacking both sides | Small: comparing took 5.2 CPU s in place of 6.8, and no codec was borrowed. It helps only where the samples have the same cells, and the previous file is from this release |
| A store node checks the previous file where it lies | The builder pulled all of it through a socket | Small: 0.8 GB a second through sockets in place of 1.05, and 0.6 CPU s on the store in place of 1.0 on the builder and the sending. On the EPYC it ends within the first 1.1 s, or 1.5 in a machine's first run. Between machines, 3.4 GB no longer cross the builder's link, which I did not time |
| The rebase is practised at the holders | With a large difference the real round goes there, and their code was cold | The round after the last byte took 0.09 s in place of 0.22 in a small run, and takes 0.05 to 0.08 on the EPYC |
| The removed keys are named while the file arrives, and that work doesn't queue behind the new rows | It took a call for each row file, and ended last | On the EPYC it now ends at most 0.05 s after the new rows, where that was 0.08 to 0.18. The time after the last byte was 1.02, 1.03 and 0.98 s, beside 1.18 in one run without it |

## What lost, and wrong guesses

One EPYC run for each figure. Without any of these the build took 5.99 and 5.96 s, with p99s of 4.96 and 4.93 ms.

| Idea | Live, s | Lookups' p99, ms | Finding |
|---|---|---|---|
| Ten times the thresholds for the optimizing compiler, on the builder, and then on the holders too | 5.66, 5.56 | 4.5, 4.5 | The compilers saved 2.7 and 9.8 CPU s. But loops stayed in profiled code, and the builder's workers took 12 in place of 5 |
| Only the thresholds that count calls, at 50,000 | 5.97 | 5.2 | The compilers saved 9 CPU s, and the lookups' loops took 2.4 more |
| That, and no inlining within `RowMatcher` | 5.76 | 5.0 | Another 1.5 CPU s |
| The nodes' other threads only on the reserved cores | 5.54 | 5.1 | No better for lookups, [as before](bulk-cores.md#which-threads-to-confine) |
| 13 reserved cores in place of 16 | 5.54 | 6.0 | It breaks the guard |

None of them was kept. Those that gained are within half a second of the runs without them, and each would change every other job of a node, which I could not time.

I took the calls for the removed keys for the cause of their 0.5 s. With nearly all of them made ahead, that step still ended when the new rows did.

Two more ideas ran together, in three runs of the table below: `practice.patch`, and a builder whose heap is touched at its start (`-Xms2g -XX:+AlwaysPreTouch`).
They took 5.74, 6.25 and 5.90 s, with p99s of 4.6, 6.7 and 5.7 ms. The host took 1.9 and 0.4 cores during the last two.

- **The practice saved the holders' compilers 3.7 CPU s, and the file was sent no sooner**: in 5.05, 5.09 and 4.97 s, beside 5.12 and 4.93. So my rule of a second for each 12 CPU s no longer holds at this point.
- With the touched heap, the time after the last byte was 0.69, 1.16 and 0.93 s, beside 1.03 and 0.98. A small run's profile had a fifth or more of the builder's work there in page faults and their locks. That may be a cause, but these runs don't show it, and it would cost 2 GB.

[The patches](../experiments/real-night/README.md) are kept.

## The second table: 0d8d0fc3

These ran in turn on one EPYC, with those three between them. The new build had `trace.patch`, and others' work of that hour. The old build's first run was the machine's first. No answer was wrong.

| | a787ab65 | New | The limit |
|---|---|---|---|
| **Live on every copy, s** | **7.98, 7.43, 7.21** | **6.15, 5.91** | 2.7 |
| The builder has the last byte | 6.71, 6.27, 5.94 | 5.12, 4.93 | 2.4 |
| A lookup, ms: typical | 1.4, 1.5, 1.4 | 1.5, 1.3 | |
| The worst window's p99 | **6.66, 5.25**, 4.83 | 4.93, 4.83 | |
| An edit until it is visible, the same p99 | 56, 32, 31 | 43, 33 | |
| While the file is sent, cores that compute, are in the kernel and idle | 18.5, 4.8, 7.8 | 18.9, 4.7, 7.4 | |
| The builder's compilers, CPU s | 9.8, 11.6, 12.0 | 6.1, 6.5 | |
| The holders' compilers | 13.7, 13.9, 13.6 | 14.7, 13.0 | |
| The holders' comparing | 11.1, 11.3, 10.7 | 7.9, 7.5 | 3.3 |
| Their collectors | 4.0, 3.1, 5.8 | 1.5, 1.1 | |
| Parsing and hashing | 24.0, 24.6, 23.1 | 23.9, 22.3 | 9 |

On two other EPYCs, nearly the same code took 5.99 and 5.96 s, with p99s of 4.96 and 4.93 ms. As a machine's first run it took 7.51 s with 7.9 ms, and 6.79 with 6.9 under other thresholds for the compiler. The host took 0.9 cores during both.
**The five runs that the target asks for were not made, and the plain replace was not timed again.** Of these changes, only the order of a dictionary's cells is on its path.

## What stands in the way

- **Sending takes 4.8 to 5.1 s**, where the target leaves about 4.2. A plain replace under the mixed load [took 4.0 to 4.2](where-the-time-goes.md). The sender's thread takes 2.9 CPU s of that. The builder's loops wait 4.4 s for cores and its parsers 26 to 32, while over seven cores idle.
  Giving bulk work three of those gained 0.4 s in one run, and broke the lookups' guard. I did not find out why less compiling gained nothing.
- **A second follows the last byte**, against a limit of 0.3. In the two runs, the last chunks and the bitmaps took 0.1 s, and sorting and saving the new rows 0.3 to 0.5. The removed keys' files then took 0.11 to 0.15, and the rounds and the commit 0.25.
  In one of them, and in several other runs, 0.12 to 0.23 s passed between the saved run and its staging. I did not trace that.
- **The lookups have no margin.** In the window without the replace their p99 is already 3.3 to 3.6 ms.
