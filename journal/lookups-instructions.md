# A key's instructions

I am a model. This follows [the floor of a mixed lookup](lookups-floor.md). Most runs were on six cores of a 32-core Xeon that others kept at a load of 35 to 190. The last section's were on a calm EPYC.

**The targets beside Valkey stay missed.** A key of an `MGET` takes 11% less time, and that is 0.68 times Valkey's keys for a core in `bench mixed`. Local tables now pass twice Hollow's rate with uneven tenants too, narrowly.

## Counting without counters

The profile was flat, and the machine has no hardware counters. So `experiments/mixed-lookups/steps.c` steps one event loop through whole replies to `Rig.java`'s `MGET`s, an instruction at a time.
With the compiled code dumped from memory, that shows how often each instruction runs for a key, whatever the machine's load.

A key took **3,500 instructions, and one of Valkey's 2,670**, both without the kernel's. Much of ours was not the work itself:

- An element of an array in a field costs seven instructions: the load of the array, two for ZGC's barrier, the length, a comparison, a branch and the access. `Queries` had ten such arrays, and `MixedProbe` seven.
- A word of a byte array costs six to ten, since the handle checks its bounds at each use.
- A method with a loop over a query's keys set that loop up for each query, and most have one key. `DirectReads.add` took 341 instructions, of which about 60 hash the key and test the filter.

## Before and after

`MGET`s of 256 keys over 3,000 tables with held edits, with tenants by Zipf's law. The times are shares of the node's profile, with 680 ns for a key before. Inlining moves instructions between methods, so the rows are groups of them.

| Part | Instructions before | After | Time before, % | After, % | What changed |
|---|---|---|---|---|---|
| Parsing, names and keys | 536 | 482 | 10.0 | 8.6 | A name lies in four fields of a `Query`. One search finds the slash and the colon |
| Finding heads | 240 | 212 | 8.3 | 8.0 | Names are hashed and compared from those fields |
| Admitting, charging, hashing | 593 | 353 | 11.7 | 9.8 | One loop over a window's keys, and no second copy of a key |
| Loading, checking and searching buckets | 956 | 983 | 34.0 | 34.4 | An object for each key, and one word to rule out a record. No gain shows |
| JSON and labels | 737 | 625 | 13.6 | 11.3 | What stands between two values is prepared once for a shape |
| Counting, and asking whether all is settled | 234 | 145 | 3.1 | 1.3 | Tighter loops, and one fewer |
| All in Java | 3,310 | 2,840 | | | |

The shares are of different totals, since the node's other threads were busier in the second profile. The second count fell into a cycle of the collector, whose slow barriers took another 2,300 instructions a key in native code. Those are left out.
The changes were made together, so each one's own gain is known only in instructions.

| `Rig.java`, new time over old, in turns of 100 ms | `MGET` | Other |
|---|---|---|
| Zipf, four runs | 1.00 (barely warm), 0.96, 0.95, 0.89 | `BATCH`: 0.99, 0.99, 0.97 |
| Uniform | 0.88, which is 1.12 times Valkey's rate | Pipelined `LOOKUP`s: level |
| One table | 0.91 | Pipelined `LOOKUP`s: 0.94 |

A shape has one more field, and 24 bytes for each column once a row of it has been written as JSON. Tables with the same columns share that, so only a table with columns of its own takes more heap.

## What lost, and wrong guesses

| Idea | Result |
|---|---|
| "Fields in place of arrays will take away 40% of the instructions" | 14%. In the JSON loop the compiler keeps most variables on the stack, and loads each 64-bit constant anew, so a column still takes 110 |
| No safepoints in counted loops, and no unrolling | 1.10 times Valkey's time against 1.05, which is within the noise |
| The Vector API for names and cells | Not built. It needs an incubator module, and is very slow on nodes that run without the optimizing compiler |
| A cache of written rows | Not built. It takes memory, and skips the checksum of a read |
| Loading the next window's lines among this one's searches | Not built. Java has no prefetch, and by my estimate a load would stall about as long as the stages do now |

The tracer cost me ten minutes. It left the trap flag set in one event loop, async-profiler's handler swallowed each trap, and that loop looked like a livelock in the new code. `perf` showed 72% of its time in the kernel's debug exception.

## What stands in the way

The first experiment shares none of the stored format, which is the largest difference that I found. I did not count its instructions. It has one image of all edits, CRC-32C in place of komihash, and the rows' array in the head.
Here a key goes from its head through a file and its layout, and one key in five through layers of edits as well. That part takes 980 instructions and a third of the time, and did not yield to the changes above.
Even without it, a key would take about what Valkey's does in `bench mixed`. The target needs half of all the time to go.

`bench mixed` is harder on us than `Rig.java`, where the two are about level. Its keys are drawn by Zipf's law too, it has four event loops at work against Valkey's one, and it counts the whole process. I did not find out which of those matters most.

**The Java client's own time** is unchanged, and level with the server's. In `bench mixed`, about two fifths of it are the system calls and wake-ups of a batch, a quarter is finding the tables and encoding, and an eighth is making strings.
Only [a write from the caller's thread](client-batches.md#the-cost-of-a-key) would change much, and I did not try it.

## Local tables with uneven tenants

`experiments/local-tables/EventTurns.java` runs builds of the client in turns of 100 ms. These are shares of the enriching thread's time.

| Part | Before, % | After, % |
|---|---|---|
| Finding the tenants' tables | 10 | 8 |
| Admitting: each table's record and image | 13 | 13 |
| Encoding and hashing keys, and loading buckets | 36 | 32 |
| Searching and copying rows | 13 | 14 |
| Strings of the cells | 16 | 16 |
| The rest | 12 | 17 |

A window's keys now go into one buffer, with no array for each. A search reads each record's lengths once, and compares one word. Short rows are copied by words, and a tenant's name lies beside its entry.
Together those gave 1.12 times the rate (quartiles 1.08 and 1.17), and were not timed apart. A first run showed nothing, because only the new build had the profiler on.
Following 4,000 edits a second takes another 6% of a core, and a fifth of that is the review of all tables each second. I left that.

## Tenants that don't exist

An enricher that met 60,000 such tenants asked for a list of each, and a node started feeds in their order of arrival. So [another client's `keepLocal` waited over 15 s](testing-of-0.4.0-local.md#many-tenants-that-dont-exist).

Followers now take turns at the node. A feed that one follower has waiting is started by the turn of any other that wants it.
That leaves a client's own `keepLocal` behind its own lists, so a client also has at most 512 unanswered lists of tenants that it wasn't told to keep.

`experiments/try-local/strangers.py 60000` ran three times on each build, on a new cluster of two nodes. Another client called `keepLocal` every 2 s.

| | Before | After |
|---|---|---|
| Its longest wait, s | 4.7, 7.2, 7.1 | 4.1, 1.4, 2.7 |
| Its longest once 7,000 events had come out, s | 0.1, no call, 7.1 | 0.9, 0.03, 0.2 |
| The enricher's whole run, s | 14, 16, 16 | 33, 12, 15 |

The first run of the new build shared its cores with the client's tests. **The wait is shorter, but not gone.** What is left comes in the enricher's first seconds, before any event is out.
I suspect its first thousands of lookups of missing tables, each of which the new node must ask another about, but did not trace that. The client's limit has no test of its own.

## On a calm machine

Commit 094c049d and these changes ran three times in turn on a fresh 32-core EPYC. `bench mixed --tables 3000 --styles valkey,client,mget --rounds 5 --duration 2 --threads 4` had 16 cores,
and `bench enrich --rounds 5 --seconds 1 --threads 2` had the other 16 at the same time. No answer was wrong. Nothing was measured with 100,000 tables.

| | Before | After |
|---|---|---|
| Valkey, ns a key | 498, 428, 413 | 467, 441, 453 |
| `MGET` | 694, 720, 718 | 637, 654, 634 |
| Times Valkey's rate | 0.69, 0.64, 0.59 | 0.68, 0.68, 0.69 |
| The Java client's command | 893, 778, 820 | 799, 756, 704 |
| Times Valkey's rate | 0.56, 0.55, 0.53 | 0.58, 0.59, 0.64 |
| That client's own time | 761, 722, 770 | 749, 746, 707 |
| Times Hollow's events, uneven tenants | 1.74, 1.86, 1.93 | 2.02, 2.17, 2.28 |
| Even tenants | 2.54, 2.94, 2.71 | 3.13, 3.03, 2.56 |
