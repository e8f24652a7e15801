# The steady load, measured beside 0.2.0

A model did this work. **The targets for the load's cores, an edit's p99 and the peak are all still missed.**

**Problem.** Nobody had timed the load since its rounds were [spaced](spaced-rounds.md). On 32 idle cores, with 10,000 tables, in turn, three runs of 20 s after 30:

| | Cores | Worst p99: hot table, ms | Others | Edits/s of 512 clients |
|---|---|---|---|---|
| 0.2.0 (the host disturbed its first run) | 7.8, 7.3, 7.6 | 15.4, 12.8, 12.3 | 12.2, 9.6, 9.9 | 31,100, 31,300, 29,000 |
| 4eb30f6e | 7.1, 6.8, 7.0 | 17.5, 15.6, 17.0 | 13.4, 12.0, 12.5 | 24,600, 27,600, 25,700 |

So a gap of 3 ms had saved half a core, where its mock-up saved 1.8, and had made edits slower than in the release.

## The roofline

Of those 7 cores the serving nodes' event loops take 2.2, Ratis 1.0, the committer 1.1 and the compilers 0.4. The profiles are flat.
On five cores, a thread of any role used 50 to 180 µs each time that it woke, and the kernel was 43% of a pointer node, mostly in going to sleep and waking others.
A round takes 1.8 ms and 34 wakings in Ratis, where [plain sockets](edit-cost.md) take 0.4 ms. Without any rounds, about 4.5 cores would be left (reasoned). So that target needs a cheaper log and fewer wakings for lookups, both.

## What was changed

| Change | What it gained alone |
|---|---|
| The news of a commit goes with the next entry (`Appender`), and an entry is submitted on the thread that read it | With the next row, a third fewer wakings on the pointer nodes, and no CPU that a noisy run could show. It also mends a wake-up that Ratis can lose |
| A follower appends on gRPC's event loop | **Dropped.** An append that stands still then stops every connection of that loop, as `PointerStallTest` showed |
| Packs are 2 ms apart, with three in flight | See below |
| A patch asks for its file's row by the shards' quick link | Not timed alone. The hot table's p99 is still 2 ms over the others', where it was 3.5 to 4.5 |
| A table's small layers are loaded ahead together, and read as arrays. A lookup that has waited for its edit takes no task. The committer finds each small file once, and tries its filter first | Not timed alone. They were 9% and 2% of a serving node's profile, and 2% of the committer's |
| The swaps leave from the thread that ends the put (`experiments/edit-cost/swap-from-the-put.patch`) | **Dropped.** The peak didn't rise, and in the simulated storm another tenant's upload got less far ahead. The runs below still had it |

`experiments/edit-cost/in-turn.sh` then ran three times in turn with 0.2.0, while the gap changed with each window of 10 s. **The host took 60 to 270 s of CPU from five of the six runs.** In those, both builds took 7.1 to 8.3 cores
in the windows with 2 ms, and no difference shows. The one calm run was of the new build:

| Gap, ms | Cores | Pointer nodes | p99: hot table, ms | Others |
|---|---|---|---|---|
| **2** (two windows) | 6.6, 6.5 | 1.70, 1.65 | 12.0, 11.8 | 9.7, 10.0 |
| 3 (the builder and the store were busier) | 7.0 | 1.57 | 14.3 | 11.7 |
| 5 | 5.6 | 0.98 | 38 | 34 |

No gap reaches 4.5 cores, so the one that gives back the release's latency was chosen.

| Edits/s of 512 clients, in turn | | Over PostgreSQL's, just after |
|---|---|---|
| 0.2.0 | 26,400, 27,000, 32,700 | 0.54, 0.76, 0.58 |
| Now | 24,500, 21,700, 29,000 | 0.58, 0.54, 0.55 |

The peak is 7 to 21% under the release's in all six pairs, and **the cause is not traced**. These runs had only 15 s of warm-up. PostgreSQL took 36,000 to 56,000 a second, so twice that leaves 512 clients 4.6 to 7 ms an edit.
At a seventh of that rate an edit already takes 5.8 ms at the median. So that target is out of reach while a put and a Ratis entry come in series.

An edit's author is encoded once for a batch. Making and attaching its tags was 0.2% of the committer's profile at 2,000 edits a second. That is without an actor's name, and leaves out the cost of moving the longer entries.

## Pipelined lookups

A command that differs from the last only in its key is now recognised by one comparison of bytes, checked no further, and answered in a loop with its like.
`experiments/resp-lookups/Turns.java`, 10M rows, five cores of a busy machine; the median and range of five turns, in ns of CPU a key:

| | Before | Now | Valkey | Valkey / now | Target |
|---|---|---|---|---|---|
| 128 deep | 768 (676 to 1,023) | 589 (450 to 728) | 778 (596 to 947) | **1.3** | 2 |
| Batches of 100, whose code is the same | 522 (479 to 691) | 457 (424 to 715) | 1,011 (863 to 1,158) | **2.2** | 3 |

What is left at that depth is 26% loads ahead, 14% copying and checking blocks, and 20% the kernel. Java has no prefetch instruction, so the misses can't overlap the computing.

- With 5% of such lookups naming one of 10,000 missing tables, a key took 738 ns against 511, or **0.69** of the rate. A missing name costs about 3 µs of cache misses, in the loop's table of names and in the directory, and ends a run of like commands.
  Trusting a hash of the name would spare the directory, which is a fifth of that. It was not built.
- Host names in batches took 808 ns against 707 in 0.2.0, both on one core at once. Unpacking their symbols is 11% of the profile, which is most of the difference.

**Wrong guesses.** That Ratis's cost would fall with its wakings. That it ran mostly in unoptimized code: after 140 s under a tenth of it did, at the same CPU for twice the rounds.

## A second look

`hops.patch` (see [the peak](peak-edits.md), which also traces the regression above) switched one run at the load between variants. These are medians of three windows of 4 s, on 32 idle cores, without 0.3 core of compilers.
0.2.0 was not run beside it. The two variants with the product's rounds took 6.9 and 7.3 cores, which shows the noise.

| | Cores | Pointer nodes | Rounds/s | p99: hot table, ms | Others |
|---|---|---|---|---|---|
| **The product** | 7.3 | 1.93 | 459 | 13.0 | 10.8 |
| The same without authors | 6.9 | 1.86 | 457 | 11.7 | 10.6 |
| Puts wait for early reads, and a draft with a patch misses the pack that called it, as before | 7.2 | 1.95 | 461 | 12.7 | 10.9 |
| A gap of 1 ms, with two packs in flight | 6.9 | 1.91 | 553 | 10.7 | 9.0 |
| One follower gets its entries only every 10 ms | 6.5 | **1.45** | 465 | 10.9 | 10.7 |

- The third row's median on the hot table was 6.7 ms, against 5.9 and 6.3. No gain shows in the tail.
- The shorter gap was not taken. Three windows can't show that a fifth more rounds are free, and every earlier run says that they aren't.
- **A resting follower saves 0.45 core**, and a fifth of the pointer nodes' time on four cores too. It is the best lead, and [was built later](raft-transport.md). The mock-up rests a fixed follower, even if the other is down.
  The product would have to choose the slower one, wake it when commits stall, and pass the fault tests.

| Cores | Now | The least, from [bare figures](edit-tail.md#the-cpu) |
|---|---|---|
| Serving nodes' event loops | 2.35 | 1.0 |
| Pointer nodes | 1.9 | 0.2 |
| Committer: event loops 0.8, engine 0.5, collector 0.1 | 1.5 | 0.3 |
| The copies' engines; store; builder | 0.5; 0.4; 0.2 | 0.2; 0.1; 0 |

The committer made 75 KB of garbage for an edit, since this JDK runs without escape analysis. The few sources of over 1% were mended, which is about a sixth of it. That was not timed.

## Ten times the traffic on one machine

`bench edits --tables 10k --tenants 3k --rows 3M --edits 40k --hot-edits 3k --keys 6M --committers 4` **is not carried** by 32 cores. One run got through 3.8 million keys and 28,700 edits a second, with a p99 of 27 s.
The three serving nodes took 11.9 cores, with twelve event loops between them, the committers 6.7, the others 3.8 and the generator 5.3. In proportion the whole traffic needs about 42.

The generator fell so far behind that it could not check 79 million answers. **Of the other 204 million it called 38 wrong**, and the run's filter dropped their descriptions.
The likely cause is that a node which has passed on another copy's answer [falls back on an older one](scale.md) if that copy is out of reach, which the benchmark counts as a version going back.
On four cores, overload alone gave no such answer in 116 million. Freezing one serving node for a second, then the store, and then the other two gave 8, all of that kind, among the same errors as in the large run.

A second large run carried 2.8 million keys and 24,400 edits a second. It checked 200 million answers, left 17 million unchecked, and found **no wrong row, but 2 versions that went back**. Both were lookups of the hot table with a `min_version`.
The summary masked their numbers, so only the code says that each was still at that minimum or above.

Three more runs, of 6d564c75 on 32 cores of a Xeon, tested that cause. For the last two, `Lookups.lookup` threw where it falls back.

| | Keys and edits a second | Checked | Wrong | Lookups refused with `version_not_reached` while measuring |
|---|---|---|---|---|
| With the fallback | 5.7M and 38,300 | 304M | 104 | 0 |
| Without | 5.4M and 34,700 | 291M | 0 | 246 |
| Without | 5.6M and 32,900 | 302M | 0 | 228 |

The ten examples that the first printed were all a node going back, and each met its `min_version`. So [the fallback is gone](bugs/forwarded-lookups-went-back.md).
