# The peak of edits on one table, hop by hop

A model did this work. **At the median of three runs the peak is now 1.6 times that of 0.2.0, and 0.8 of PostgreSQL's. The target of twice PostgreSQL's is still missed.**

**Problem.** 512 clients on one table got 7 to 21% fewer edits than from 0.2.0, and [nobody knew why](steady-load.md). Their rate is 512 over the round trip.

`experiments/edit-cost/hops.patch` (on c64f93ca) times each hop, and lets `switches.py` change the variant every 4 s of one run, in a shuffled order.
The figures are from 32 idle cores of an AMD EPYC, on which PostgreSQL took 45,000 upserts a second. Twice that leaves an edit 5.7 ms.

## What was wrong

| Cause | Change | Thousands of edits/s with only that change undone: three windows |
|---|---|---|
| | With all of them | 44.1, **47.3**, 52.8 |
| A builder's merge went alone. It waited until all the table's commits had landed, and the next edits waited for it | A merge follows edits in flight, and is followed. Its claim and its filters are read first | 31.4, **39.6**, 42.7 |
| A put waited for the early reads of the patches that came with it | If cached filters show its idempotency key to be new, it joins the queue at once | 28.8, **32.2**, 39.2 |
| With over 256 requests in hand, each was paused, to see whether its client had gone. This was new since 0.2.0 | That begins only once a client has given up | 33.9, **40.7**, 42.7 |
| Only the runs after the last one in a merge could be merged, and at the peak some are nearly always in one | Older stretches are merged too | 39.8, **41.2**, 46.2 |
| | With none of them | 35.6, **36.4**, 36.8 |

A variant's windows differ by a fifth, so only the whole gain of 30% is sure, and the order of the single ones is not. The pause is the only one of the four that can explain the regression.
The last change took the mean number of runs from 16.3 to 12.8 on four cores, where a merge took 84 to 167 ms. On 32 cores a merge takes 35 ms, and the number stayed at 12.

Three more changes have no switch, and were not timed alone. Each get matched its object's name against a regular expression, and split it twice.
Each JSON body took a buffer of 8 KB, a tenth of the committer's garbage. And a deletion in a table with earlier files read its entry within the draft, which holds up the table. The benchmark's table has no such files.

The plain command, after 15 s of warm-up. The first run of each lasted 20 s. The others lasted 10 s, half an hour later on another such machine. **The worst new run is slower than the best of 0.2.0.**

| | Edits/s | p50, ms | p99 |
|---|---|---|---|
| 0.2.0 | 23,700, **25,000**, 32,400 | 19.5, 18.2, 14.7 | 51, 46, 33 |
| Now | 40,000, **39,500**, 30,800 | 11.9, 12.2, 15.6 | 29, 24, 32 |
| PostgreSQL | 45,000, **48,500**, 50,300 | | |

## Each hop beside its roofline

| Mean ms at 47,300 edits/s | Now | The least (reasoned, but for the syncs) |
|---|---|---|
| The generator, the sockets, and the wait for an event loop | 1.8 | 0.1 for a lone request. Replies leave 140 at a time, and so come back together |
| Parsing, and the wait for the engine's thread | 0.3 | 0.05 |
| Early reads: 3.4 for the edits that need them, about one in six | 0.6 | 0.05 |
| The wait for a pack | 2.0 | 0.2, which is half a save |
| The draft | 1.1 | 0.2 in packs so small |
| The save | 1.5 | 0.35, for [a synced write over plain sockets](edit-cost.md) |
| The swap | 2.6 | 0.35 |
| Handing the answers to the loops | 0.9 | 0.1 |
| **All** | **10.8** | **1.4** |

Two limits are left, and twice PostgreSQL needs both lifted. A save, a swap through Ratis and the wait for them take 6.1 ms. And the engine's thread takes 16 µs an edit, so it is 75% busy, and would stop at 63,000 a second.
Its profile is flat: admission a quarter, the draft a third, and the answers a fifth.

| Also tried | Thousands of edits/s | Verdict |
|---|---|---|
| Three packs in flight | 40.8, 47.0, 50.8; in a second run 50.5 against 46.5 | Within the noise, for a fifth more rounds |
| Five, which don't wait for the last save | 24.0, 30.6, 31.2 | Worse. Drafts and swaps take longer. The likely reason is that a swap which overtakes its predecessor fails |
| Eight event loops in place of four | 42.9, 46.5, 50.9 | No gain, and 0.6 core more |

**Wrong guesses.** Letting puts pass had been [tried and dropped](spaced-rounds.md#the-peak-on-one-table), while merges still emptied the pipeline. That more overlap of rounds was the way.

## What an edit's author costs

With no author saved, the peak was 40,900, 44,000 and 45,100, against 47,300 with. At the steady load the committer's engine took 0.50 core against 0.51, the serving nodes 3.1 against 2.9, and the median edit 6.0 ms against 5.7.
So no cost shows, though noise of that size could hide the 5% that is allowed. The edits named no actor, and the tables kept the authors of the other windows.
