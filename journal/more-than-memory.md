# More than memory

A model designed and measured this.

**Problem.** The kernel chose which pages of the copies stayed. At five times a node's memory, 0.2.0's busiest table was 2.5 times slower at the median, and any stall of the disk became
its p99. A lookup took its page faults one at a time, so one table of twice the memory answered in 493 ms. A restart read every byte.

## Keeping a busy table

| Option | Verdict |
|---|---|
| `mlock` | Needs a privilege or a raised limit, which containers lack. Not tried |
| Touch the busy tables' pages every second | Costs time for each page, and a burst of writes still evicts them. Not tried |
| Always copy tables to anonymous memory | A second copy of every byte in each replace, into fresh memory. Not tried |
| **The page cache while all fits, and anonymous memory for the busiest once it doesn't** | Chosen. A node with room runs as before |

The unit is a whole row set with its index, ranked by keys for each byte. A set that replaces another inherits its heat. Anonymous memory can't be reclaimed, so the node
takes three quarters of what is free or cached, less what its heap may yet grow by, and looks again four times a second.

## Reading the others

A lookup gives `MADV_WILLNEED` for all its index lines, and then for all its rows, so it waits for the disk twice whatever its size. It waits in `MADV_POPULATE_READ`, since a page fault in Java code
would hold up a safepoint. Files that arrive while memory is scarce are written back at once, and not touched.

## A restart

A mapped file that an earlier process left is checked at its end only. Every read checks its own blocks, and after a failed check the files are opened a second time, which verifies them whole.
The price: after a power cut, a torn file is found by a lookup and not at the start, and other copies answer while it is fetched. A keyed file must also start with its salt.

## Figures

One serving node in a cgroup of 768 MB, tables of 8M rows, and 30,000 keys a second in lookups of 20, Zipf over tables and keys. Five nodes and a Python sender shared four cores and a disk on a
busy machine, and the nodes ran without the optimising compiler. One run each. The sender alone was 2 ms late at p99. No answer was wrong.

| Median / p99, ms | 0.2.0 | Now |
|---|---|---|
| One table, which fits | 0.8 / 3.6 | 0.6 / 3.9 |
| Copies in all | 3.9 GB | 4.5 GB |
| The busiest table then | 1.8 / 6.2 | 0.7 / 3.3 |
| The coldest half | 2.7 / 8.7 | 1.7 / 5.4 |
| A restart | 4.5 s, reading 3,600 MB | 1.9 s, reading 4 MB |

One table of 1.4 GB answered in 1.5 / 5.1 ms with no 429, and in 2.7 / 40 while it was replaced.

**What went wrong first.** While such a table loaded, a neighbour that fitted had a p99 of 313, 404 and 2,670 ms. I guessed that it was held too late, and woke the placing at once, which changed nothing.
A trace then showed 560 MB of unwritten pages: a cgroup of the first version has no limit on them, so the memory to hold the neighbour had to wait for the disk. Files are now written back as they arrive once a fifth of
the room is unwritten. The p99 was then 17 ms, and the worst 249, while the shared disk stalled edits for up to 959. That still misses the guard. The load took 64 s and stood still for about 20 of them,
probably because the store's pacing took those stalls for its own.

## Every kind of file, and a cache of rows

At first only row sets were held. `bench capacity` showed what that missed: 60% of its bytes are in tables under 32 MiB, and their page faults in Java code held up every safepoint.

| Question | Options | Chosen |
|---|---|---|
| How to hold a keyed file | Swap its segment, so that every reader must cope with a closed one. A private mapping with copied pages, which loses huge pages and counts against strict overcommit. `mremap` of an anonymous copy over the mapping | The last. The address stays, so readers lost their code for it. Spilled files have no mapping, and are swapped |
| What is ranked | A table, or its parts | Edits, index and rows apart, by the table's lookups for each of their bytes. The small parts then come first by themselves |
| What counts as heat | Keys, or lookups | Lookups, in at least three of the last 32 seconds. By keys, a scan in batches outranks the busy tables |
| What is cached | Answers, which each edit outdates. Blocks, two or three for a key. Rows of the upload's files | Those rows. Edits lie above them, so nothing is ever invalidated |
| The cache | Our own off the heap, or Caffeine | Caffeine, one for each tenant. It costs 240 bytes beside each row |

One serving node in 1,024 MB with a heap of 256, 5,000 tables of 211M rows in 5 GB, and a hot set of 0.35 of the memory, since the JVM itself takes half. Seven nodes and the generator shared four cores, on a machine with a
load of 20 to 150 and a shared disk. One run each, not in turn. No answer was wrong. RocksDB 11.8.1 had the same sizes and lookups under the same limit, with 500 MB of caches, in one process with no network and no edits.

| Median / worst window's p99, ms | Before | With small files held on the heap, up to an eighth of it | Off the heap, and readers of the disk niced | RocksDB, p99 of 20 s |
|---|---|---|---|---|
| Hot, steady | 1.7 / 35 | 0.33 / 3.6 | 0.25 / 1.5 | 0.38 / 3.4 |
| Hot, while the disk stalls | 276 / 1,204 | 0.43 / 893 | 0.28 / 2.3 | 18 / 940 |
| Hot, beside a scan | 29 / 1,327 | 2.1 / 90 | 0.51 / 21 | |
| Hot, beside a replace | 8.3 / 67 | 0.50 / 17 | 0.51 / 8.6 | |
| A new hot set, after 30 s | 1.8 / 28 | 0.32 / 3.4 | 0.33 / 2.8 | |
| Hot, with no limit | | 0.31 / 2.7 | 0.33 / 2.9 | |
| Cold, steady | 2.8 / 48 | 1.6 / 21 | 1.2 / 11 | 1.5 / 26 |
| The bare disk | 0.42 / 5.0 | 0.44 / 4.5 | 0.30 / 4.9 | |

The middle column shows that a few hot tables on the disk are enough to spoil the p99, since each blocks a connection. Beside the scan and the replace, the generator itself was 7 and 4 ms late at p99, for want of cores.
I tried to give the serving node its own, by putting six other nodes on one. The pointer service then lost its leader, and edits timed out.

**One table of twice the memory misses its target.** With 126M rows its index has 670 MB, and can't be held in what the JVM leaves. So a miss costs two reads, and 30,000 keys a second need about 28,000, which was all that the shared disk gave.
One run had a median of 2.9 ms and no 429. In another, on a busier machine, the queue grew to 20 s and 457 lookups got 429. The cache had 28% of the keys in the first. Tenants that had been scanned still had equal shares, so shares now
go first to those with hits, and it had 39 to 48% in the second. By my sums no cache has over 58% after so few lookups. While the table was replaced, its neighbours' p99 was 1.3 to 10.6 ms, and over 5 in 4 windows of 19.

**The least memory** was not searched for. The node held 380 to 440 MB of its 1,024, which is the rule of three quarters of what the JVM leaves. So it needs 4/3 of its hot bytes beside the JVM, whatever the cold ones take: here 0.2 GB for each GB of copies.

## Parts of tables, packed rows, and scans

| Problem, and how it showed | Options | Chosen |
|---|---|---|
| An index that didn't quite fit wasn't held at all | Hold its first files | That, at a quarter of the worth, since only a whole table leaves the disk's threads |
| A hot set of half the memory didn't fit three quarters of what the JVM left | | Seven eighths, after 96 MB. Cold pages are seldom read twice |
| By my sums, a scan of a 10 MB table has five times a hot table's lookups for each byte, and evicts it | Make a newcomer wait, which only moves the problem to longer scans. Or ask for evidence of reuse | 2,000 keys without a hit in the row cache are a scan. Uniform lookups over a huge table look the same, and are treated so |
| A table with under three lookups in 32 s was never held, whatever the room | A second average over ten minutes, which would keep an old hot set for minutes. Or the usual gap between its lookups | The gap. A silence of eight gaps ends it |
| Under the oversized table's lookups the collector never rested, and took 0.38 cores | Caffeine. A ring off the heap with an index, whose growth stalls. Pages of 4 KiB on the heap, chosen by linear hashing | The pages: 16 bytes beside a row, and not 240. They lose half of their rows when a share doubles. The collector still took 0.31 cores under the same backlog, so I had blamed the cache too much |
| All readers of the disk were niced, and got 0.1 cores of four that were busy | | Only scans are |
| A cold replace filled the system's cache | Direct writes, or dropping every file, after which even a small table is indexed from the disk | Files are dropped once an upload has written half of the unheld memory |
| A restart read 760 MB and took 12.5 s, since the first files that it mapped still seemed to fit | | It counts the folder's files first: 4 MB, and 3.3 and 3.7 s. Those two runs had 300 tables, with which it had taken 158 MB and 5.1 s |

**The replace of 182 s** did not come again. The nearest was 67 and 61 s, of which the index took 46, against 5 on a quiet node. The table's lookups had then saturated four cores, and were queued for a minute.
The index read each frame's list of stripes one after another, and then a few KB of each frame for each partition. It now asks for a file's lists together, and for five partitions' rows at once.
In four replaces of 60M rows, in turn, the last byte to live took 2.25 and 1.93 s with that and the dropping of files, and 2.95 and 2.44 s without. The reads fell from about 30,000 a second to 10,500. No p99 changed.

### On 32 quiet cores

One run each, with no wrong answer reported. Both were cut off by a time limit before their last phases and final checks. So the first lacks the figures without a limit, and its steady p99 stands in for them.

| 2,048 MB with a heap of 384; 10.2 GB in 3,000 tables; a hot set of half the memory | Hot, median / worst p99, ms | Cold | The generator's lateness, p99 |
|---|---|---|---|
| Steady | 0.25 / 1.0 | 1.4 / 6.2 | 0.4 |
| The disk stalls | 0.22 / 0.8 | | 0.3 |
| A scan of 279,000 keys a second | 0.28 / 2.7 | 2.2 / 9.9 | 0.8 |
| Replaces of 60M rows, of about 3 s each | 0.30 / 3.1 and 3.4 | 2.2 / 23 and 14 | 0.8 and 1.1 |
| The bare disk, with one block a key and with two | | 0.37 / 3.6 and 0.50 / 5.1 | |

The hot p99 was 1.07 ms in the second 10 s after the lookups began.

| 3,072 MB with a heap of 512; one table of 380M rows in 6.5 GB | It | Its neighbours | Reads a second |
|---|---|---|---|
| Its first 30 s | 1.3 / 7.2 | 0.25 / 1.6 | 17,200 |
| Then | 1.0 / 4.9 | 0.23 / 1.1 | 13,900 |
| While it is replaced, in 18 s | 2.5 / 74 | 0.32 / 3.9 | 23,200 |

No lookup got 429. The cache had 41% of 30,000 keys a second, and four fifths of the others are present, which makes 14,200. So a present key costs one read, and an absent one none.
On four shared cores, with 1,024 MB and 126M rows, the median was 0.9 ms with 10 edits a second. With 100, the other nodes took a core more, and the lookups queued without end.

**A scan and a replace still miss the target,** and not by eviction. The held bytes stayed level through the scan. On four cores, of 6,234 switches of the event loops during a scan, 4,548 were waits for the network,
about 1,520 were preemptions and 14 were locks. None was seen to wait for the disk or for memory. The loops waited for a core 340 ms a second, against 50 before. On 32 cores I suspect the scan's requests of 1,000 keys,
which are parsed and answered on the same loops. That was not traced. They no longer try the row cache there, which was not timed.

**Cold tables** need two reads a key, since all their indexes together are 1.4 times the memory. They are 1.1 ms over the bare disk for as many blocks, and 2.6 over it for one a key.

## One read for a key

| For keyed data files | Verdict |
|---|---|
| Hold their indexes | 11% of their bytes, which is a third of the memory here |
| Guess the page from the hash | The checks are in the index, so reads would go unchecked |
| **An outline: an offset and one folded check for each KB of records** | Chosen. It takes 0.7%, out of what was left to the system's cache, and is made from the index alone |
| A filter beside it, for absent keys | 3% more, and every file would have to be read whole. Not built, so an absent key costs a read |

Two runs went side by side on two cores each, with the same 2.4 GB in 832 MB and 1,500 cold keys a second. In three spans of 20 s, the build from before had 1,576, 1,447 and 1,392 reads a second, and the last one
1,145, 1,066 and 1,057. The cold median fell from 1.04 ms to 0.92, and the p99 showed nothing. I had expected half the reads. But keys of one lookup share the pages of a small index, and some tables are row sets.

A cold row set still costs two reads. Its rows lie in the order of their upload, so naming a row's page takes some 10 bits or more, and telling absent keys 8 more. That is an eighth of the copy, or two thirds of the memory at five times.

## The final runs

Both were on 32 cores with 3,000 tables and a heap of 384 MB, and ran to their final checks: 45 and 36 million answers, none wrong. The first was traced by `experiments/capacity/trace.py`.

| 2,048 MB | Hot, median / p99 of each 10 s, ms | Cold | The generator's lateness | The four loops' spells of over 1 ms: running / waiting for a core, ms |
|---|---|---|---|---|
| Steady | 0.30 / 1.14, 1.26 | 1.27 / 5.9, 6.4 | 0.50 | 31 / 117 |
| A scan of 363,000 keys a second | 0.34 / 3.68, 2.99 | 1.94 / 8.4, 7.3 | 1.78 | 474 / 2,317 |
| A replace of 3.1 s | 0.40 / 6.40 | 2.26 / 39 | 1.72 | 38 / 187 |
| No limit: steady | 0.32 / 1.50, 1.12 | 0.46 / 3.2, 3.4 | 0.53 | 250 / 111 |
| No limit: a scan of 1,620,000 | 0.54 / 7.33, 3.10 | 0.52 / 5.3, 4.0 | 1.01 | 21,664 / 4,201 |
| No limit: a replace of 2.2 s | 0.36 / 3.82 | 0.56 / 5.6 | 1.72 | 155 / 158 |
| The bare disk, with one block a key and with two | | 0.36 / 3.9 and 0.51 / 4.0 | | |

**My suspect was wrong.** Beside a cold scan, the requests of 1,000 keys are a sixth of the loops' long spells. The rest is waiting for a core, on a machine with most of its cores idle. The sender waited so too, for 651 ms.
No loop waited for the disk or for memory, locks took 5 ms, and no safepoint took a millisecond. Only with all in memory do those requests fill the loops.

| Stage of a hot lookup beside the scan, p99 in ms | Measured | Limit |
|---|---|---|
| The generator sends | 1.8 | 0.5, as when steady. It alone takes all of the target's 1.8 |
| The loop gets a core, answers, and is heard | About 1.5 to 1.9 more | 0.7, as when steady |

So I tried the scheduler, on two cores, for 8 s each. The hot p99 beside the scan was 5.2 and 5.3 ms as it is, 4.5 with turns of 100 µs for the loops, 5.2 with 3 ms for bulk threads too, 5.9 with `SCHED_IDLE` for those,
and 4.8 with that and short turns for loops and sender. None is clear of the noise, and none was kept. The second run repeated them on 32 cores, but a time limit cost that part of its output.
Two replaces in it, under such variants, had hot p99s of 2.7 and 2.9 ms. Why Linux leaves the loop waiting beside idle cores is not known.

**The least memory.** In the first run the node held 1,074 MB, but only 989 after the replace, and its hot set had 1,024. With the disk stalled, the hot p99 was then 901 ms. What the replace left behind was not traced.
The second run had 12,800 MB of copies and a hot set of 1,280. After three replaces its limit was lowered under a stalling disk:

| Limit, MB | 2,560 | 2,480 | 2,400 | 2,320 |
|---|---|---|---|---|
| Held, MB | 1,439 | 1,364 | 1,292 | 1,220 |
| Hot p99, ms | 0.84 | 0.82 | 0.79 | 868 |

## The soak

```sh
bin/almanac bench capacity --memory 832 --hot 0.2 --tables 3000 --rows 5M --keys 6000 --edits 20 --duration 3600 \
  --phases steady,steady,scan,steady,replace,stall,move --setting history_seconds=120 --setting undo_seconds=120 --setting idempotency_seconds=120
```

Seven nodes and the generator shared two cores of a busy machine. The serving node had ZGC, and the others the serial collector.

**The first ended after 19 minutes, when the kernel killed the serving node.** It had started a second JVM to archive its classes, which took 310 MB of the same cgroup faster than held tables were let go of.
No shorter run could have met that. A node now makes no archive with less than 1 GB free.

The second ran for 62 minutes, and none of 123 million answers was wrong. These are medians, with latencies and CPU from the quiet phases.

| From minute | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Hot median, ms | 0.28 | 0.28 | 0.27 | 0.28 | 0.26 | 0.27 |
| Hot p99 | 1.54 | 1.67 | 1.83 | 1.88 | 1.71 | 2.17 |
| Cold p99 | 5.1 | 5.9 | 6.9 | 9.8 | 6.5 | 8.0 |
| All of the serving node's CPU for each request, µs | 536 | 504 | 457 | 488 | 452 | 500 |
| Its heap after collection, MB | 86 | 90 | 92 | 92 | 92 | 94 |
| Its anonymous memory beside held tables | 270 | 268 | 274 | 275 | 277 | 273 |
| Its files | 2,689 | 2,689 | 2,689 | 2,689 | 2,689 | 2,689 |
| The store's MB | 4,251 | 4,320 | 4,326 | 4,331 | 4,330 | 4,335 |
| A pointer node's resident MB | 278 | 313 | 351 | 390 | 471 | 513 |

The p99s rose by more than the 10% allowed. The CPU for a request did not, and the machine ran a whole test suite in the last ten minutes, so I suspect the machine.
Most of the pointer node's growth was its old generation, which the serial collector first collected after about 45 minutes. It was level from then on. But 72 MB were live, against 24 at the start, and one sample doesn't show that this is bounded.

**In 14 of 23 stalls the hot tables waited for the disk.** They took 174 MB, and the held bytes sank from 191 to 157 between full collections. A small file's copy that was let go of kept its memory until then, which looked like
less room, for which the next was let go of. That memory now counts as room, up to a bound. The second run on 32 cores had this, but the soak was not repeated.

Reading the code found two more faults. A purged row stayed in the cache of rows for as long as its tenant looked up other keys, so pages now age, and erase within 20 minutes what nobody finds.
And lookups of over 1,024 keys waited for the disk on the few threads that compute.

## What the JVM kept

`experiments/capacity/ledger.py` lists a node's memory after each phase. The node had 832 MB, a heap of 256, and was told of 32 cores. It held 273 MB at first, 165 after a replace, 110 after a second and 70 after a third.

| Cause | Size | Now |
|---|---|---|
| The threads that stream files end after an idle minute. Netty gives each new one another arena, whose first chunk of 4 MiB it never frees | 64 MB a replace, up to 168 here | A pool with an arena for each 128 MB of heap. Direct memory stayed at 19 to 35 MB through four replaces |
| Once glibc has freed a large block, it keeps twice that in each arena. A trim by hand gave back 44 MB | Not told apart from what the next timed trim would have freed | Fixed thresholds, once memory is scarce. Not measured alone |
| The heap's goal was 512 MB above what was live, so a small heap always filled | 50 MB were live | A quarter of the heap at most. Of 512 MB it took 298, and 420 after three scans |
| The system's cache had an eighth, beside the heap's unused part, which it fills anyway | About 80 MB of 2,048 | A sixteenth, toward which that part counts |
| Each dip of the free memory pushed a table out | | Half of the slack is used up first |
| Small copies that were let go of waited a minute for the collector, and past their bound pushed out the next | Probably the 50 MB that spoilt one stall of four after the fixes above (130 ms) | They now ask for a collection |
| Linux evicts the program too. In two minutes, `perf` saw an event loop wait for the disk once, for a page of Netty's library | | Private copies of the libraries' pages, about 30 MB. No such fault was seen in two runs of five minutes |

A soak of the result ran for only eight minutes, since I ended it by mistake, and so lacks its final checks. At its four stalls the node held 233 to 242 MB, and the hot p99 was 22, 5.7, 4.5 and 3.3 ms on three busy cores.
The first fell in a minute in which the echo below took up to 9 ms. The rise of the p99 in the hour's soak remains untraced.

Locking those pages needs a privilege. Moving a copy over them, as for tables, would race with writers and hide their names from profilers. So the kernel is asked to act as if they were written.
A class that is used for the first time is still read from its jar.

I thought of giving away the heap's unused part too, and letting go when the heap grows. That would be 250 MB more here. But a heap can grow faster than tables are let go of, and the kernel would then kill the node.

**Holding rows or blocks** in place of whole tables can't protect a p99. A lookup has some 28 keys, so 99% of lookups need 99.96% of keys. With Zipf keys the rarest tenth of a table still gets about 1% of them, and absent keys fall anywhere.
It helps the median, which the cache of rows already does.

### The run after that

On 32 cores, with 2,048 MB and the default heap of 512, where the earlier runs had 384. Each figure is one phase of 9 s, or one replace of 2.5 to 2.7 s. None of 33 million answers was wrong.
The node held 1,051 to 1,082 MB through four replaces. `echo.c` ran beside it: a thousand round trips a second between two threads of C, with no Almanac in them.

| p99, ms | Hot | The bare echo | Cold |
|---|---|---|---|
| Steady | 0.88, 0.96 | 0.66, 0.77 | 5.6, 5.4. The bare disk took 4.3, and 3.6 for two blocks a key |
| The disk stalls, after one replace and after four | 1.54, 1.30 | 0.93, 1.29 | |
| A scan | 3.33, 4.48 | 3.04, 3.60 | 10, 11 |
| A replace | 3.65, 4.96 | 2.57, 2.19, with the making of the file | 17, 18 |
| A new hot set, in spans of 10 s | 7.01, 3.57, 1.43, 1.42 | 0.91 over the first three, 0.51 | 8.3, 5.3, 6.8, 6.7 |
| No limit: steady, a scan, a replace | 1.63, 6.82, 6.27 | 0.83, 2.03, 2.43 | 5.5, 9.0, 12 |
| The node on ten cores of its own: steady, a scan, a replace | 0.97, 4.32, 3.12 | | 4.5, 12, 15 |
| And its event loops alone on four of those: a scan, a replace | 1.46, 2.69 | | 7.7, 25 |

**Beside a scan, the machine itself misses the target.** The echo had four fifths or more of the hot p99. The trace names those behind whom the loops waited: in the worse scan, 837 ms behind the scan's readers and 193 behind other readers of the disk,
against 184 ms of running. This kernel has `preempt=none`, so a thread keeps its core while it is in the kernel, whatever its priority. That would explain why niceness and shorter turns gained nothing.
Why a loop is woken there while other cores idle is still not known. Beside a replace the waits are spread over all the machine's processes, and the generator alone was 1.4 to 1.9 ms late.

The row with 1.46 ms suggests a cure: keep the loops and the readers of the disk on separate halves of the cores while memory is scarce. `experiments/capacity/cores.patch` does that. It compiles, and has never run.
One sample, in which the generator had its own cores too, is too little for a default that halves the cores of cold lookups. `variants.py - h - h` over four scans would decide it.

**Other ways to read gain nothing.** `reads.c` reads 100 scattered pages, 400 times each way in turn, on a busy machine.

| | Median, ms | p99 | Processor time for a page, µs |
|---|---|---|---|
| `madvise`, as the node does | 0.77 | 3.1 | 4.8 |
| `process_madvise`, two calls in all | 0.75 | 4.1 | 3.8 |
| `posix_fadvise` and `pread` | 0.77 | 3.5 | 3.8 |
| Direct reads, submitted together | 0.81 | 3.1 | 1.9 |

It leaves out the eviction that each read causes in a full cgroup, which only direct reads would spare.

## The pointer node's heap

Class histograms, four minutes apart, showed two things growing: Ratis's entries and their index, at about 600 bytes an entry, and the feed's ring. Both have bounds, which light traffic takes hours to reach.
With a heap of 256 MB, whose bounds are a quarter and an eighth of the largest, and 170 entries a second:

| Second | 2 | 86 | 170 | 212 | 233 | 338 | 358 | 400 |
|---|---|---|---|---|---|---|---|---|
| Live MB | 17 | 28 | 41 | 45 | 38 | 50 | 45 | 45 |
| Thousands of entries in the log | 0 | 12 | 26 | 34 | 37 | 58 | 39 | 49 |
| Thousands of changes in the ring | 0 | 18 | 39 | 42 | 42 | 41 | 40 | 41 |

So it is no leak. By my sums a large heap levels at 200 to 270 MB. To level sooner, the log would need smaller segments, since Ratis closes none by the clock. Each new segment costs syncs for which edits wait, so that was left.

One thing was kept for good: the image from which the last mirror had started, with a second list of all records. It now goes after 2 s.

## Not built

- Counts, digests and a rebase's reads of a cold copy still wait for the disk on the threads that compute. Light lookups don't use those.
- Codecs count toward a node's tables, but stay on the heap however cold.
- Serving nodes that share a host don't count each other's files, so they may not notice that memory is scarce.
