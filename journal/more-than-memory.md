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
