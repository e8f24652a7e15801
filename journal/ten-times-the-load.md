# The mixed load's tail, and ten times the load

I am a model. "Xeon" figures are from a shared machine with 32 cores, and "EPYC" ones from fresh virtual machines with 32. Each figure is one run. [The table](where-the-time-goes.md) chose this work.
**The mixed load now holds its guard in two calm runs, and five times the load holds in one. Ten times is still missed, but it no longer takes the lookups down.**

## The mixed load

Lookups had a p99 of 14 to 40 ms. There were three causes, and their cures were not timed apart on the EPYC.

**The generator cost more than the node.** It took 2.5 µs for a key, mostly in ten cache misses one after another. It now loads a request's tables in loops of their own, so that the misses overlap, and it checks the same things.
Its heap had also grown into 12 GB of fresh pages on the timed threads, and now follows the same goal as a node's. Its threads get no priority and no cores of their own.

**Each miss was slow.** See [huge pages](huge-heaps.md).

**Ten reserved cores were too few for this load.** One Xeon cluster with 50,000 tables had a replace for each placement, in a random order. A p99 is the median of a replace's windows of 1 s.

| Bulk threads | Lookup p99, ms | Live, s |
|---|---|---|
| On 22 cores, as it was | 12.6, 7.5, 7.9, 5.8 | 5.9, 5.0, 5.5, 4.9 |
| **On 18** | 6.1, 4.3 | 5.1, 5.0 |
| On 16 | 4.5, 3.7, 5.3, 4.4 | 5.3, 5.5, 5.2, 5.2 |
| On 22, with every third core reserved | 14.2, 7.9 | 5.6, 4.9 |
| On 18, and all others on the other 14 | 15.4, 5.0 | 5.5, 4.9 |
| On 22, under `SCHED_IDLE` | 6.8, 7.3 | 5.9, 6.5 |
| Those that compute anywhere under `SCHED_IDLE`, and the rest on 8 | 5.9, 5.7, 8.3, 6.1 | 4.6, 5.3, 5.7, 5.0 |

So `ReservedCores` now keeps 2.5 cores for each that the load uses, and at most half. The former cap of a third had decided every loaded case.

**Wrong guesses.** I thought that the kernel's short search for an idle core would find reserved cores sooner if they lay between the others. And that woken threads waited for the next tick, which reading a bulk thread's clock would bring forward.
In a model in C, with 22 busy threads, that made the p99 503 µs in place of 383.

## Ten times the load

`bench edits --rows 3M --edits 40k --hot-edits 3k --keys 6M`, and the same at smaller multiples.

### A serving node chased the other copies

A lookup with a version that waited 250 ms was forwarded. The answer raised the node's floor above its own copy, so all later lookups of that table were forwarded too, and each raised the floor again.
All of that ran on the one thread that applies commits, so a node that was once behind stayed behind.

| Option | Verdict |
|---|---|
| Never forward for a loaded copy | A copy that waits for a large file, or a node that is cut off, would fail lookups that succeed today |
| Forward only a few at once | One answer is enough to raise the floor |
| **Wait up to 1 s for a copy that is only queued** | Chosen. It is so if the node has applied a commit in the last 250 ms, and the copy waits for no file of its own. Lookups below the floor wait too, which ends the chase |

The price is that a lookup with a version now waits 1 s, and not 250 ms, if just its table's read from the store is stuck. The lookups that have waited are now answered on their own event loops, where they had taken 13% of that thread.

### New edits went to the disk

The benchmark's small tables about fill a serving node's share of the heap. From then on each new run of over 256 bytes took a task, another thread and a write, though most are merged within seconds.
New edits may now take half a share more, out of the share that is kept for filters. That is up to 110 MB more on such a node's heap, and as much less in its spill file.

With these two and the huge pages, a lookup's median at ten times the load fell from 5,500 ms (Xeon) to 7 ms (EPYC). They were not timed apart.

### The committer's partitions queued while they were half idle

It took 26,000 edits a second whatever the window, and edits waited 18 ms to enter partitions that were busy for half of the time. The sign was the JDK's thread that unblocks virtual threads.
A task that met a contended `synchronized` block left its carrier while it held its scheduler's lock. Every other task then ran only to park on that lock, and the holder queued behind them all.
A task is now pinned to its carrier for as long as it has its turn. The cache also sweeps the table whose lock it already holds, and not another.

| EPYC, edits a second | Before | Pinned |
|---|---|---|
| 2,048 in flight, with the usual lookups | 26,800 to 28,500 | 31,800 to 37,800 |
| Its wait to enter a partition, ms | 18 to 21 | 6 to 11 |
| At seven times the load, with a backlog | 20,500 to 22,800 | 28,100 to 31,500 |

Those ranges are over variants that showed no gain: a window four times as wide, 5 to 8 ms between packs, and waking a partition only once a millisecond. Eight partitions and loops in place of six gained nothing either.

The generator's check of answers that had run ahead of their edits also came in bursts of over 100 ms. It now goes in slices, and its lateness at seven times the load fell from 137 ms to 5.

### Where it stands, and what is in the way

| EPYC | Lookups: p50 and p99, ms | Edits |
|---|---|---|
| Five times, before the pinning | 0.5, 3.5 | Visible in 78 ms at p99. **All guards held**, after 68,000 refusals in the cold warm-up |
| Seven times | 0.9, 8.6 | The backlog of the cold start had nearly drained: 49 ms at the median, and 0.8 s at p99, or 3.6 s on the hot table |
| Ten times, with eight partitions | 2.0, 28. Nearly all keys were answered | Below the 40,000 a second. They waited 14 s at the median, and 5.8 million answers came too long before their edits to be checked |

**The machine is full.** At seven times the load 25 cores are busy: 7.8 for the committer and the pointer nodes, 9.3 for the serving nodes, and 7.0 for the generator. The kernel leaves four to six idle while threads queue, in every run.
An edit costs the committer 200 µs, half on its event loops, and neither profile has a method above 7%. The same code takes 43 µs in the partitions of [a rig](committer-threads.md) where it takes 85 here, probably since it runs in short bursts on cold caches.
Ten times would need about a third less for each edit on every role. Collectors take 3 of those cores, mostly to copy each commit's new view.

## Comparing and rebasing were not bulk work

A serving node compared a nightly file's rows, and met a replace's edits, on threads of normal priority. They delayed lookups, and counted as load, so that more cores were kept from the builder. They are now bulk threads.

| `--changed 0.01 --shards 8 --serving 6`, on two EPYCs | Live, s | Lookup p99, ms |
|---|---|---|
| Before | 11.9 | 8.0 |
| After | 10.2 | 4.4 |
