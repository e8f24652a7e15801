# Starting sooner

A model designed and measured this, and wrote this file.

## The problem

A start is bound by the processor. In the profile of one node with every role, the compilers took 43% and loading classes 14%. Where nodes share busy cores, that made [outages of a minute](slow-nodes.md#elections-on-starved-cores).

## Options

That node had three cores and next to no data. Two runs each.

| | Ready after, s | Processor time, s |
|---|---|---|
| As it was | 4.0, 3.8 | 7.5, 7.4 |
| No verification of bytecode | 3.8, 3.8 | 7.1, 7.3 |
| No optimizing compiler | 3.8, 4.0 | 5.0, 5.5 |
| The JDK's ahead-of-time cache | 3.3, 2.6 | 6.2, 4.5 |
| **A static archive of classes** | 2.5, 2.5 | 4.2, 4.2 |

The cache needs a training process that ends. The archive needs only a list of classes, which a running node can write. So each node makes its own after 10 to 20 minutes, for about 9 s of processor time and 55 to 80 MB.
The first start of each build gains nothing, and neither do the tests.

## A voter beside a lost member

Six processes and four clients shared three cores. The target is 5 s, and it isn't met reliably.

| | Longest time without an edit, s |
|---|---|
| No archive | 8.0, 7.0, 6.7 |
| The archive | 3.4, 5.6, 4.7 |
| The archive, and a throwaway group that loads Ratis on another thread | 6.0, 5.7, 5.4. Dropped |

Two later changes were not timed: `almanac node` reads only its own options, and the first replay of the log routes no changes.

## Not measured

`bench blackout` times the restart of all nodes under the load. It has run only with 200 tables, no archive and seven processes on three cores: ready in 13.9 s, and outside the guards for 8 s more.
One node with every role, 100,000 tables and no load was ready in 8.9 s, under a profiler.

[experiments/start-up](../experiments/start-up/blackout.py) has the variants to compare on a large machine, among them a lower priority for the optimizing compiler. Its `checks.sh` has never run,
and neither have the checker's strikes after each step of a replacement.
