# Where the time of a blackout goes

A model measured this, and wrote this file. But for the first table it had twelve cores of a machine that eight others were using, so processor times say more than wall times. It follows [start-up.md](start-up.md), and [power-cut.md](power-cut.md) has later figures.
The targets are ready in 5 s, within the guards 5 s later, and a minute's backlog gone within a minute. **Only the last is met.**

`bench blackout` now has that backlog: a feed with 256 edits in flight, beside the load. Each node logs when it listened, had the map, and had loaded its copies.

## At full size

`bench blackout --committers 2 --rows 1M --warm-up 8 --watch 18 --rounds 2 --setting archive_classes_seconds=12`, on all 32 cores, with the changes below. Others could only compile meanwhile. No answer was wrong.

| Seconds from the launch, in the two rounds | The first node | Half of the nodes | The last | Limit |
|---|---|---|---|---|
| Listens | 1.9, 2.2 | 2.2, 2.4 | 3.1, 3.3 | 0.9 |
| Has the map | 6.7, 7.7 | 7.6, 9.3 | 11.4, 16.0 | 2 |
| Has loaded its copies, of three serving nodes | 17.7, 22.9 | 18.9, 23.0 | **19.3, 24.2** | 3 |
| Within the guards | | | **16 and 17 later** | |
| The backlog of 240,000 edits is gone | | | **30.5 and 30.1 after all were ready**, so twice the normal rate | |

The limits add up those of the next table. Until all were ready, the nodes and the generator took 536 and 680 core-seconds, so 27 to 28 of the 32 cores were computing.
The last to have the map was the builder, and nothing waited for it. No lookup was refused, though some waited 1.5 s.

That is slower than the 14 to 18 s of [the runs without a backlog](start-up.md#profiles-from-an-earlier-run), and the two were not run in turn. The likely reason is that the committers work the backlog off as soon as they have the map.
They took 141 and 153 core-seconds, nearly as much as the serving nodes that were loading. Holding edits back until the copies are loaded would shorten the lookups' outage on one machine, and lengthen that of edits everywhere. It was not tried.
In both rounds, lookups stalled for about 1.4 s some 10 s after the start had ended. That was not traced.

## The stages on fewer cores

100,000 tables on one serving node, with 1,000 edits and 150,000 keys a second, 20 s of backlog, and archives of classes. Two rounds, which agreed within 0.5 s.

| Stage | Ends after, s | Alone on those cores, s | Limit, s | How the limit is counted |
|---|---|---|---|---|
| The nodes listen | 2.1 to 2.7 | 2.1 without an archive | 0.9 | The main thread's processor time with an archive |
| They have the map | 9.6 to 10.1 | 2.3 for an empty map | 1 | Reading 32 MB once, and an election |
| The copies are loaded | 23.6, 23.8 | 5.4, 5.7 | 1 | Estimated: 10 µs for a table in compiled code |
| Within the guards | 1 to 2 later | | | |
| The backlog is gone | Before the copies are loaded | | | Edits need no serving node |

The serving node is always last, and the others wait for nothing else. Ten nodes without load or archives took 270 core-seconds, which alone would fill 32 cores for 8.4 s.

| Core-seconds, from [`restart.py`](../experiments/start-up/restart.py) | All | Compilers | Collector | Event loops | Engine | Main thread |
|---|---|---|---|---|---|---|
| Each of three serving nodes | 44 | 8.3 | 8.9 | 6.5 | 5.0 | 2.0 |
| Each of three pointer nodes | 24 | 5.2 | 3.8 | 3.1 | | 2.1 |
| The store node, with 6.8 for reads | 24 | 5.0 | 1.0 | 4.4 | | 2.1 |
| Each of two committers | 12 | 3.4 | 1.0 | 2.3 | 1.7 | 2.1 |
| Any node of an *empty* cluster, with an archive | 5 | 1.7 | 0.1 | 0.8 | 0.3 | 1.0 |

Those heaps were limited to 1.5 GB, which probably makes the collector's part larger than by default.

## The worst part: loading the copies

A table costs 44 µs on the engine's thread, and as much on the event loop that reads from the store. Both profiles are flat: no method has 3% by itself. The code is cold, and is done before it is compiled.

| Tried | Result |
|---|---|
| **Open the port at once if no other node is ready, and load a table when it is asked for** ([the patch](../experiments/start-up/on-demand.patch), on 3f367dc9) | Lost. The first answer came after 11 s and not 24, but lookups then waited up to 12 s, and at most an eighth of the load was answered. Loading took 20 s in place of 14, and the guards held 5 s later than without it. Nearly every lookup of a pipeline needs a task and three round trips, on the thread that loads |
| No optimizing compiler; less inlining; a heap of 2 GB from the start; the parallel collector | The copies took 4.9, 4.1, 3.7 and 3.9 s, against 5.4. One run each, and too close to the noise |
| Less inlining for just the costliest methods | There are none. A serving node optimized 2,105 methods in its first 25 s, and the costliest took 2.5% |

These small costs were taken out. None was timed alone.

- A new copy decoded its tenant's record for nothing: 6% of the engine's time. The count of copies that wait was another 2%.
- A pointer node read, twice, the part of its log that lies before its snapshot. That is up to half of it.
- It paused for 0.5 s if the store was not yet listening.
- The benchmark asked for each edit's version every 10 ms all through the outage, 2.8 million times. It took a fifth of all the processor time. It now backs off.

## What stands in the way

The start is bound by the processor, and nearly half of that is the JVM's own work. An empty cluster of ten nodes takes 51 core-seconds, and was ready after 7 s here. So no change to the copies alone would reach 5 s on one machine.
On separate machines the path is serial: about 1.3 s to listen, 4.5 for the map and 5.5 for the copies. Two designs are left, and neither was built.

- Build whole batches of copies on the workers, and only publish them on the engine's thread. By the profile, that saves about 2.4 s where cores are free. [A later profile](http-surges.md#a-start-after-a-blackout) puts it at about 1 s.
- Note in the pledge how much of the log is committed, so that a pointer node applies it once and writes none of it anew. That saves about 1.5 s, and touches invariant 8.

Not tried: a blackout under load when most copies are on the shelf. Waking them takes a task each, so it may behave like the patch above.
