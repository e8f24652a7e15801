# Memory that rose through the soak

**Problem.** In the first soak of an hour, the committer's resident memory rose by 12% from the second quarter to the last, and
the builder's heap by 30%. Nothing was known to leak.

Class histograms and native memory tracking, four minutes into another soak, showed two causes.

- **The cache of small files was filling.** It had a bound, an eighth of the heap, but that is 1 GB on a committer and 4 GB on a
  builder. It held 762,000 files on the committer and 399,000 on the builder, far more than the tables' current ones: runs that
  had expired or been merged, and would never be read again. It would have levelled after hours, at a size that buys nothing.
- **The C library kept freed memory.** The committer had 687 MB of anonymous memory outside its heap, of which the JVM knew of
  about 330.

| Option for the cache | |
|---|---|
| A smaller bound | A day of outcomes needs about 700 MB of filters, which are worth keeping |
| Forgetting each file when it is replaced | Needs a call at every place where a file dies, on nodes that never learn of it |
| **Dropping what has been idle for two minutes** | Chosen. Memory follows the traffic. A table that is edited less often costs one more round trip |

Each read that adds a file drops at most four idle ones, so there is no sweep and no pause. The JVM now trims the native heap
every 30 s.

The soak read disk and resident memory from the local machine, so it could not judge a cluster on other machines. Nodes now
give both as metrics.

## The second soak

At 7c43cef, 25 of the 26 curves were level. The committer's heap went from 758 to 792 MB, where it had been 1,400, and the
builder's from 429 to 426. The serving nodes still grew: heaps by 9%, and other memory by 11%, which is 53 MB a node.

Their heaps grow with the tables. The soak adds 14 million edits to tables that are never replaced, and edits stay in runs until
an upload. A serving node held 246,000 small files after four minutes (in an earlier run) and 566,000 after half an hour, each with
about 400 bytes of objects around it. Tiers make that count logarithmic in a table's edits. The memory outside the heap is
probably the collector's tables, which follow the heap; that was not measured.

Merging all of a table's runs while they are under about 512 bytes should remove two runs a table, at some 200 bytes more a
commit (reasoned). It was not built.

The histogram paused that node for a second, and is the soak's worst window. A soak should be left alone.
