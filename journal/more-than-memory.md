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

## Not built

- An index is held whole or not at all. Holding some of its partitions would spare an oversized table some reads.
- A cache off the heap would hold six times as many narrow rows.
- A replace of a cold table still passes through the system's cache, where it displaces only other cold pages.
- Codecs count toward a node's tables, but stay on the heap however cold.
- Serving nodes that share a host don't count each other's files, so they may not notice that memory is scarce.
