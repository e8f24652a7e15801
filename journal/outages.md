# Outages that fed themselves

A model traced and mended these, and wrote this file. [`outages.py`](../experiments/outages/outages.py) makes the faults. Unless a row says otherwise it is one run, with eight nodes and the Java client on four cores of a busy machine, where nodes have no optimizing compiler.
Those cores lost about half of their speed at times, so only runs that were made in turn compare.

## The backlog after an outage

At 1,500 edits a second, all pointer nodes were frozen for 5 s. I expected recompiling to be the cause, [as before](start-up.md#the-backlog-of-an-outage). But afterwards the cluster saved no more than its usual rate, and a committer spent much of its time forwarding. There were two loops.

- With 1,024 edits under way, each took over half a second. So the client took both committers for silent, sent edits twice, and sent half of them to the wrong one. That kept each over half a second.
  It now leaves an edit where it is while that node saves others that took as long, unless another node is prompt.
- Once both committers had lost the map, every waiting edit went round them ten times a second. It now waits until one is fit.

| Both changes together | Waits beyond the outage, s | Edits a second meanwhile |
|---|---|---|
| Before | 6, 18, 5.9, and 15 with a profiler | 1,400 to 3,100 |
| After | 4.9, 3.7 | About 4,200 |
| The limit: an election, and 7,500 edits at 4,200 less 1,500 a second | 3.3 | |

Later those cores carried 1,500 a second barely or not at all, with either build. The tester's script then failed with 9 s. At 700 a second it failed with 5.0, while the old build didn't carry that rate before the outage. So the row of the known issues stays.
Joining a table's waiting edits into one request would drain faster, but they would share a key and an outcome.

## All pointer nodes starved

Each ran for 30 ms at a time, at 20 edits a second. Several guards made that worse:

| What | Now |
|---|---|
| Ratis deposed a leader for any pause over 0.6 s | It doesn't |
| Waits for votes, followers and progress were fixed, or grew only with lost terms | They grow with the member's own recent pauses, up to ten times. Ratis has no call for that, so `RatisTimers` sets two of its fields |
| The watch for a missing sender deposed a new leader that was still making them | It waits as much longer |
| Every node gave up asking who leads after 0.5 s, and connected again | It waits for 3 s, and tries a follower meanwhile |
| A slow leader could hand over to one as starved | That one says so |

| Stopped for about | Longest time without an edit, and new terms: before | After | Later, with Ratis on plain sockets and slower cores |
|---|---|---|---|
| 0.5 s | 16.5 s, until the fault's end; 2 | 2 s; 0 | 12 s; 2. In a second run, 2 s; 0 |
| 1 s | All 30 s; 5 | 2 s; 0 | 9 s; 0 |

I didn't trace the last column. Its two terms may have come from timers that were drawn before the pauses began.

## A slow node in a second

A median of three seconds and a wait for the peers' medians took 5 to 10 s. Now one late wake starts a trial of short naps, and up to three peers make the same trial at the same time. That costs nothing while timers are on time.
The first version ran the trial in a task, and took 1.0 to 1.5 s, since a starved node's tasks wait long. Going from timer to timer takes 0.5 to 0.95 s. A node that is starved by other threads, whose timers the kernel still favours, takes the old way.

Clients went on sending to a slow committer, so its replies now say that it is. And followers ask after a busy leader once it has been silent for 40 ms, where they waited for a heartbeat.

| At 400 edits a second | Longest wait, s | Its stages |
|---|---|---|
| Leader killed | 0.14; 0.43 before | Noticed after 0.06, and a successor that had led before was ready 0.03 later |
| Leader frozen | 0.83 | 0.35 of silence, 0.14 for the election, and the search for the new one |
| Leader runs 5 ms in 50 | 0.85 | It says so after 0.56, and hands over in 0.5 |
| Leader runs 20 ms in 220, with the first version | **2.05** | 1.1, and 0.8 to hand over, since that runs on the slow node |
| Committer runs 5 ms in 50 | **1.06, 1.02**; 1.57 while it logged first | It says so after 0.95 and 0.52. Others' pings of it failed meanwhile |
| Committer runs 20 ms in 220 | **1.38** | It says so after 0.83 |

At 1,000 a second with three stores, which filled the cores, the first version had 1.06 for a killed leader, 1.27 for a frozen one, and 1.06 for a frozen committer.
Followers could depose a slow leader themselves. That would save about 0.3 s, but a candidate that has just fallen behind leaves the group without one.

## More edits than can be saved

The 26 s at ten times the load count from when an edit was due. The generator holds up to 100,000 for each thread, and sends each 429 again, so no refusal would shorten them.
[`flood.py`](../experiments/outages/flood.py) sends at a fixed rate on up to 15,000 connections, and sends nothing twice.

| | Saved a second | Refused | Median wait at the end, s |
|---|---|---|---|
| 14,000 a second to one event loop: no limit | About 8,000 | 0 | 6 |
| A limit on the requests in hand | **1,540** | 12,500 | 3.5 |
| 15,000 to 1,000 tables and four loops: **a limit on the edits that wait for a commit** | About 4,500 | 4,500 | 6 |

An event loop reads every ready connection before it writes a reply, and a refusal costs it over half as much as an edit. So the first limit let one limit's worth through in each pass, and was dropped.
The second acts only where commits are what is behind. **Its 429s weren't quick here either:** the loops shared four cores with everything, so requests waited unread or in the sender. It wasn't run on cores enough to read them all.
