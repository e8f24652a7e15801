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

A row file or index that an earlier process left is checked at its end only. Every read checks its own blocks, and after a failed check the files are opened a second time, which verifies them whole.
The price: after a power cut, a torn file is found by a lookup and not at the start, and other copies answer while it is fetched. Keyed files are still verified whole.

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

## Not built

- Keyed files, which hold tables under 32 MiB, edits and differences, are neither held nor read ahead.
- A cache of rows. A table that is too large to hold is always read on other threads, however few its busy keys.
- Dormant copies: an idle table takes as much heap as before.
- Serving nodes that share a host don't count each other's files, so they may not notice that memory is scarce.
