# Starting a serving node with 100,000 tables

**Problem.** An empty serving node should be serving within 1.3 times the transfer time plus 10 s. It took 21 to 59 s on a
loaded machine.

**Where the time went.** The engine's one thread was busy for 9.8 of the 10.7 s after the JVM's start. Each copy had a task, so
100,000 virtual threads sat parked for the collector to trace. Each then waited in turn for its snapshot, its base and its
files, and read the mirror several times.

**Chosen.** `FirstLoads` gives 500 copies to a task. Planning and the reads of small files are chained on futures, so a batch
waits once, and its gets share requests. A copy with large files, or with a failed read, falls back to a task of its own. The
listing of placements is lazy, and overlaps the reads.

`bench restart --serving 1 --duration 20`: 100,000 tables with 20M rows in all. One run each, on a machine with a load of 80
before and 120 after, so the CPU time says more than the clock:

| | Before | After |
|---|---|---|
| Empty node ready, s | 18.0 | 11.6 |
| Its CPU, s | 47 | 20 |
| Its engine thread, s, in separate starts | 9.8 | 3.4 to 3.6 |
| Cold start of all nodes, s | 24.8 | 42.7 |
| The serving node's CPU in it, s | 47 | 25 |
| The pointer nodes' | 80 | 63 |

Part of the gain is from 81cd1ea, which reads the mirror once for each commit. The cold start's clock measured the machine's
load; no quiet figure is here. In one profiled start, 2 s went on the JVM, 1.5 s on filling the mirror, 1.5 s on the listing (since
overlapped) and 4.5 s on the loads, with no thread of the node saturated.

**Not built.** Reading whole segments would save gets just after the tables are made, but a day's segments are mostly history.
