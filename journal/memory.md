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
