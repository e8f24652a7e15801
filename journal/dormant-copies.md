# Dormant copies, and a smaller mirror

A model designed and measured this.

**Problem.** An idle table took 1.6 KB of a serving node's heap and 420 bytes of a store node's, against targets of 500 and none. The mirror's two records were about 700 bytes of that, by counting their objects, so
putting copies to sleep could not be enough.

## The design

| Question | Options | Chosen |
|---|---|---|
| Where a dormant copy's bytes are | In the store, which is simplest but fails while that is down. In the file for spilled bytes, whose slots each cost some 400 bytes of heap until the collector frees them. In a file whose slots are plain numbers | The last |
| A commit to a dormant table | Note it, and catch up later. Or wake at once | Wake. A dormant copy is then always at the mirror's pointer, so freshness, purges and drops need no new rule, and a wake never needs the store |
| When to sleep | Soon, or only under pressure | After five minutes, or least recently used first once copies pass three quarters of their room. By my sums, sleeping after a minute would make 2% of the main job's lookups wakes, which is its p99 |
| Which copies | All, or those without mapped files | Those without, up to 1 MiB. Beside larger ones a copy's heap counts for little |
| The mirror | Arrays of primitives, or one entry for both of a table's records | One entry, whose pointer is decoded for each read. Nodes with a share keep no sorted index |
| Store nodes | An earlier try failed, since a store without a mark is checked against the tables' pointers | It fetches a whole map for that one check |

## Figures

500,000 tables of 50,000 tenants, one in fifty with a row, on five nodes that shared four cores of a busy machine. One run each.

| | Result |
|---|---|
| The serving node's heap, of 700 MB, with 97% dormant | 249 MB, and 17 when empty: 487 bytes a table, with the tenants and the copies that were awake |
| The store node's | 45 MB, for its tenants and objects. It has no record of a table |
| A lookup that wakes its table, over HTTP, median and p99 | 0.67 and 4.3 ms; the next 0.21 and 0.47 |
| Idle cores: serve, pointer, store, commit | 0.08, 0.12, 0.07, 0.07 |
| The idle builder's | 0.39 and 0.51 at first. 0.22 once the cleaner looked only at changed tables, which still misses the target of 0.2 |
| 2,000 imitated clients that poll the placement, p99 of each 15 s | 25, 11 and 7 ms |

I had guessed that the balancer kept the builder busy, and made it plan less often, to no effect. A profile showed the cleaner, and the collector moving its list of all pointers, which were now decoded for each round.

## Across a restart

The file now has a name. Each slot starts with its own position, so a scan finds the sound ones after any damage, and each copy names its pointer. A restart keeps those that equal the mirror's, and zeroes all else.
An index beside the file would start sooner, but would have to be kept right through a crash.

| 500,000 tables, five nodes on four cores, one run each | Before | After |
|---|---|---|
| The serving node alone | Not timed | 11 s |
| All nodes | 65 s | 42 and 39 s |

About 25 s of that is the pointer node, which builds its map three times, and decoded every placement each time. It now decodes each kind once, which was not timed alone.
A later start of all, on two cores with tight heaps, took 155 s, and was not traced.

**A heap of 48 MB** took 35,066 tables, and then ran out at every restart. I blamed the decoded map and the 3,000 copies that are read ahead, mended both, and it still ran out. The dump had 35,066 copies, nearly all
empty. A node with a share sorts its tables' names in a stream, and an iterator over a sorted stream takes all elements through the later steps at once. With a lazy listing, four restarts of four succeeded, in 4 to 11 s.

**2,000 real Java clients,** each with its own tenant's token, followed the placement through one committer. A poll's p99 was 15, 25 and 21 ms in three spans of 15 s, with clients and nodes on two cores.
A client whose token reads all tenants still fetches all tables at its start.

**The idle builder** took 0.26 cores, of which 0.14 were the full collection that it ran every minute. That now runs every five.

## A restart that reads no dormant bytes

The 500,000 tables above were tiny, which hid that a start read the whole file. Tables of 200 KB would have made that 10 GB for a node's 50,000.

| Option | Verdict |
|---|---|
| Read only each slot's head | Each head says where the next is, so that is a wait for each table. Not built |
| An index that is synced before and after each batch | Two syncs beside the edits' own. Not built |
| **Copies over 4 KiB in a second file, and their labels in a third** | Chosen. A start reads 448 bytes for each. The second file is gone through afterwards, and what has no label is erased |

Gaps were never joined, and a start cut them into steps of 128 KiB, so larger copies never fitted them again. They are joined now.

`experiments/capacity/erase.py` purges tables and deletes tenants whose copies are dormant, small and large: while the node runs, while it is down, and after it has inherited them. In all twelve cases
the rows had left the node's folder at the first look, and the others' were still there.

| The serving node's restart, with no archive of classes | Seconds | Its CPU, s |
|---|---|---|
| 100 tables, four cores | 2.6 | 3.1 |
| 500,000 tables of one row, 28,000 of them awake, two cores: before | 12.6, 16.3, 11.8 | 17.3 to 18.8 |
| In turn with those: only awake tables are sorted, and the first map is decoded once for all listeners | 11.4, 11.5, 9.8 | 14.7 to 16.3 |
| 50,000 tables with 2.6 GB, 5,000 of them mapped, in 1,200 MB on two cores | 7.5, 8.4, 8.3 | 13.3 to 14.6 |
| In turn with those: 32 threads read the mapped files' ends first. Not kept | 8.3, 8.4, 7.7 | 13.7 to 15.2 |
| Both on 32 cores, much of whose time the host took | 12.8, 13.1; and 13.5, 14.8 | 27 to 30 |

**That misses 5 s, for want of processor time.** The stages for 500,000 tables are from one profile, and their limits are my estimates.

| Stage | Seconds | Limit |
|---|---|---|
| The JVM, and the wait for the map | 3.5 | About 1.5 with an archive |
| Checking the map, and a million records into the mirror | 2 | 0.3, at three cache misses each |
| Telling the listeners | 1.5 | 0, since few have any use for a first map |
| Matching 128 MB of dormant copies to it | 1.5 | 0.3 |
| Listing the others, and loading them from the store | 2 | 0.5 |

The collector and the compilers took half of the two cores meanwhile.

## The idle builder

It took 0.20 to 0.23 cores in each of four minutes, and 0.13 of that was full collections, one about every 12 s. Its young collections came by the clock and freed nothing, and ZGC makes one a full collection
when old garbage seems the cheaper. So running the timed full one less often could not have helped. Collecting as other nodes do (36a99e1d), the idle one took 0.05, 0.05, 0.08 and 0.05.
The serving, pointer, store and commit nodes took at most 0.06, 0.10, 0.05 and 0.07. The serving node's heap held 222 MB, and the store's 61.

In six replaces of 30M rows each way, on two cores, the builder took 5.4 to 7.9 s of CPU, and 6.1 to 10.3 with the clock. Its heap reached 1 GB between collections.
A comparison on 32 cores was lost to a slow host. In a second, of one run each, the warm builder took 47 CPU s for the main job, against 37 with the clock. That is thin evidence, but the main job counts for more, so the clock is back.
It should run only while an upload does, which is not built.

With the clock, it still took 0.25 cores, and its full collections came every 25 s by ZGC's rule for the allocation rate. The clock can't be switched while the JVM runs, and Java can't ask for a young collection.

## Copies that are awake

The restarts above had most tables dormant. With all 50,000 awake it took 17.5 and 18.5 s on three cores, since each came from the store. In a profile, the compilers took 14 s of the processor, the store's client 6, the collector 6 and the tasks 5.

| Option | Verdict |
|---|---|
| Ready at once, and load small tables when they are asked for | A rolling restart would move on while the copies were still missing. No |
| Write all copies at a planned stop | Nothing for a crash. Not built |
| Write through at each commit | A write on every copy for every commit. No |
| **A copy goes to the shelf once it has not changed for five minutes, and stays until it changes** | Chosen. A wake no longer erases it, so a table that is only read is written once |
| Keep copies with mapped files dormant | Somebody would have to own their files. They wake after the node is ready, or when asked for, and only then are leftovers deleted. Shards and tables of over 16 row files still open first |

| Three cores of a busy machine, no archive of classes | Seconds | Its CPU, s |
|---|---|---|
| 50,000 tables with 1.7 GB, 5,000 of them mapped, all unchanged for five minutes | 3.4, 3.0, and 4.0 under a profiler | 6.3 to 7.3 |
| 500,000, with a heap of 700 MB | 12.8, 10.4 | 24, 19 |
| With a heap of 4 GB | 7.9, 7.0, 9.8 | 11.7 to 14.2 |
| In turn with those: maps made at their full size, one lookup less for each table, and a cheaper key for placements | 6.6, 7.7, 8.1 | 12.1 to 14.8 |

The last step is within the noise. Before it, listeners were already spared the first share's tables. Tables that keep changing still come from the store, at the old cost: with 32,000 of them, in turn, 9.3, 9.0 and 7.4 s before, and 8.3, 7.7 and 7.8 now.
So a blackout under the full load, which edits most tables, gains little. Its copies took 6.4 to 8.3 s to load, against 4.6 earlier on another host, and that difference wasn't traced.

| Stage for 500,000 tables, from profiles | Seconds | Limit, by my estimate |
|---|---|---|
| The JVM, until the node listens | 1.7 to 2.3 | 1 with an archive |
| The pointer node divides and encodes the share | 1.0 | 0.3 |
| It sends that, now in pieces four times as large | About 0.3, by my sums | 0.1 |
| A million records into the mirror | 1.1 | 0.3 |
| Matching the shelf to it, and listing the rest | 1.1 | 0.3 |
| The compilers and the collector, on the same three cores | 6 of CPU, and 10 with the small heap | |

So 5 s is met with 50,000 tables, and missed with 500,000. That would take a mirror of flat arrays that is used as it arrives, in place of seven objects for each table.

## What is left

- The pointer node's three maps at a cold start. All five nodes took 52 and 61 s on two cores.
- Every node still keeps a record for each tenant and token.
