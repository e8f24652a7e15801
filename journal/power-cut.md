# What a serving node does after a power cut

A model measured this, and wrote this file. It follows [blackout.md](blackout.md). The targets are ready in 10 s, and within the guards 5 s later. **Both are still missed.**

## The question

On separate machines, edits resumed 11 s after a power cut, but the serving nodes were ready only after 35 to 55 s. Their logs were not kept, and `kill -9` doesn't show it.
[`power-cut.py`](../experiments/start-up/power-cut.py) drops a killed cluster's notes in `/dev/shm` and its files' cached pages, and can empty the copies' files too. [A patch](../experiments/start-up/power-cut.patch) on a787ab65 lets `bench blackout` run it.

Twelve nodes shared 18 cores of a Xeon and one disk, with no archives of classes. They had 20,000 tables, one of them with 120 million rows in eight shards, and took 2,000 edits and 200,000 keys a second. One run each.

| Seconds from the launch, on a787ab65 | The copies' files had reached the disk | They had not |
|---|---|---|
| The serving nodes listen | 5.0 to 5.5 | 5.1 to 5.7 |
| They have the map | 8.9 to 9.3 | 9.6 to 9.7 |
| They have the large table's rows | 13 to 17 | 35 to 38 |
| They have its index, and are ready | 17.6 to 18.1 | **40.7 to 44.9** |

So lost files give the times of the separate machines. That they were lost there too is likely, since those cuts followed replaces, but it isn't proven.
Each node fetched about 1.1 GB in 26 s, while its downloading threads used 2 to 36% of a core. Meanwhile the builder fetched and indexed the whole table too, for the edits that no holder could answer. The index then took 5 to 7 s.

| Change | Its own gain |
|---|---|
| A serving node syncs each new file of rows in the background. It does so only on a machine without a store or pointer node, whose edits would queue behind it | It turns the second column into the first, but for the files of the last seconds. Linux takes half a minute by itself. Not timed, since it is off on one machine |
| It reads its old files into the system's cache while it waits for the map | Not timed alone. Here that read took 2 s, and began after the map |
| It loads the tables in shards first, and not by their names | Not timed alone. The large table was open 4 to 8 s after the map |

The same run on 5afaed1c, which has all of this page's changes, took 17.2 s with the files and 37.9 without. With them, lookups had a p99 of 32 ms or less from the second second on. Before, they had waited up to 8.5 s all through the twelve that were watched.
Those are single runs, two hours apart. The small tables were loaded 4 s after the map, so without its files a node still waits about 20 s for the large one alone, with its port shut.

## The stall ten seconds after the start

[blackout.md](blackout.md) left that untraced. On 18 cores it is a collapse: lookups waited 7 to 12 s, for about ten seconds. A log of slow steps showed the same beginning in each of the three rounds that had one.

1. The builder's first merge of the busiest table's edits makes a run of about 300 KB.
2. Each holder takes 0.5 to 1.4 s to fetch it. The threads that do so had a niceness of 10, and shared the bulk cores with some twenty compilers. The builder waits for its holders for only 0.3 s.
3. The table's copies stand still, so its lookups are forwarded, in code that has never run. All commits then reach the copies up to 2 s late.

Runs of edits now have threads that don't give way. The collapse came in four rounds of four before that, and not in one more in which no thread was kept to the bulk cores. It came in none of four after it, though two of those had other options too, and one had a single second of 0.7 s.
In one more run, the first start of the cluster had already taken 30 s, and everything was slow. The host was probably withholding cores, as it did a minute later.

**Wrong guesses.** The stalls seemed to end on whole seconds, and I suspected the kernel. My filter had printed the first line of each second. Ordinary time slices changed nothing.

## Too many compilers

Java gives each node 12 to 15 compilers on such a machine. Linux divides the cores among the nodes' sessions, and a session's time among its threads.
So the engine's thread, which loads the copies, ran for a quarter of the time and stood in the run queue for over half, while the compilers took 1.0 to 1.5 cores.

| 10,000 tables on 18 shared cores, one round each | Ready, s |
|---|---|
| As it was | 16.6; 15.5 in another run |
| No thread is kept to the bulk cores | 15.3 |
| The optimizing compiler at niceness 10 | 17.0 |
| That, with the compilers and the collector on all cores | 14.5 |
| **Three compilers** | 14.4 |

A node whose share of a larger machine is at most four cores now gets three, unless it builds. A machine with one node is unchanged. A replace of 100 million rows on those cores took 5.4 and 6.4 s with three, and 5.9 with twelve; another run with twelve met its time limit. That is too few to rule out a cost.

## Where the time goes now

`bench blackout --committers 2 --rows 1M --warm-up 8 --watch 20 --setting archive_classes_seconds=12`, with 100,000 tables on 32 cores of an idle EPYC. Three runs of each in turn. No answer was wrong.

| | 193edd4c, which has all but the compilers | With three compilers | Limit |
|---|---|---|---|
| Ready, s | 17.1, 14.0, 13.8 | **12.4, 14.0, 11.4** | 3, as [blackout.md](blackout.md) counts it |
| Core-seconds until then, with the generator's | 529, 448, 440 | 408, 441, 381 | |
| Lookups in the second second after that, p99 in ms | 475, 342, 463 | 9, 15, 8 | 5 |
| Outside the guards for, s | 16, 8, 9 | **11, 8, 8** | |
| The backlog of 240,000 edits is gone, s after ready | 28, 26, 25 | 30, 27, 25 | |

The host withheld 49 core-seconds in the first run, and about 2 in the others. Without that run the ranges overlap, so the gain is about a second and a half, and not certain.

These stages are of a787ab65, with the same load on 18 cores.

| Stage | The first node, s | Half | The last | What the cores did |
|---|---|---|---|---|
| Listens | 1.8 | 2.3 | 3.3 | Each node's main thread computed |
| Has the map | 8.4 | 9.9 | 14.1 | A pointer node read its log for 3 s, started Ratis for 1.5, applied the log for 1.5 and encoded the map for 1. Each mirror then took 1 to 2. The builder was last, as all its threads give way |
| Has loaded its copies | 23.1 | 24.1 | 24.4 | A serving node took 2.0 cores: 0.8 for the compilers, 0.35 for the collector, and 0.3 each for the engine and the event loops |

## A frozen committer

It was not changed. `bench failover --faults freeze --victims commit,commit,commit`, with 4,000 edits a second on 10,000 tables and three cores for each committer, gave 0.55, 0.53 and 0.58 s. The client's patience is 0.5 s of that.
But edits had been resent in that run's warm-up, so the successor had compiled the code for that, and its compilers stayed idle. The 1.4 s of separate machines, where they took a third of the cores, was not reproduced.

## New processes under the mixed load

It was not changed. With eight nodes and the generator on six cores, 2,572 lookups were refused in 24 s, and none was late after 20 s. The generator itself was up to 7 s behind, and then sent what it owed at once, so that run doesn't say whose fault it is.

## What stands in the way

- **The processor.** The start takes about 400 core-seconds, which fill 32 cores for 12 s. The generator has a quarter of those, and the committers another, since they work off the backlog meanwhile.
- **The outage's edits.** Lookups are near their guard 2 s after the start. For the other 6 to 9 s, edits that were due during the outage are still being saved, and count as late.
- **Small copies come from the store,** at three or four reads each. A copy reaches the shelf only after five minutes without an edit, which by my sums leaves out five tables in six under this load.
- **The pointer service** reads and applies its log twice. That was left, since it touches invariant 8.
