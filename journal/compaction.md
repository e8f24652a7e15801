# Which runs to merge

**Problem.** Every commit adds a run. Each run costs every lookup a filter probe and every later snapshot a reference, and
each merge writes bytes that history then keeps for a day.

`experiments/compaction/Policies.java` makes 200,000 commits of two edits to one table, with Zipf keys and a tenth of them
deletes, on the real file format. Bytes and runs are exact. Times are thread CPU time on a busy machine, as a range over
three runs before the change below and two after; lookups are in batches of 100, in the edit layer alone.

| Policy | Bytes written an edit | Runs, mean (most) | Merging, µs an edit | Lookup, ns a key, before | After |
|---|---|---|---|---|---|
| Leveled, ratio 10 | 874 | 4.8 (8) | 2.4 to 3.2 | 274 to 308 | 224 to 229 |
| Tiered, 2 | 350 | 7.4 (12) | 1.3 to 1.9 | 277 to 403 | 198 to 212 |
| **Tiered, 3** | 281 | 9.5 (17) | 1.4 to 1.6 | 426 to 585 | 237 to 239 |
| Tiered, 4 | 252 | 11.5 (20) | 1.1 to 1.3 | 551 to 634 | 240 to 256 |
| Tiered, 8 | 197 | 17.6 (35) | 0.8 to 1.0 | 554 to 694 | 322 to 331 |

The guess had been that a filter probe costs 10 ns. It cost 30 to 50, more in all than the 200 ns of finding a key in the
base, and the first reading of the table was to merge in pairs. But the cost was in the loop, not in the policy: it worked
out the key's mask again for each layer, and branched on each filter, so no two reads overlapped. With the masks made once
and a branch-free pass over each filter, the policies came close, and tiers of 3 write a fifth less than pairs.

Trying pairs still paid. With many small merges in flight, the simulation stalled a table behind a builder that was cut off
from the store: any success elsewhere made the committer forget which builder had failed, and failed runs lay under newer
merges, where they weren't chosen again. A failed merge now goes to the next builder at once.

## Where merges run (reasoned)

4,000 edits/s would mean over a thousand merges a second, each a call, a read and a commit if a builder did them. So the
committer merges up to 128 KiB itself, from its cache, into the pack that it is writing anyway.

## At 30 times the hot table's rate

With 9,000 edits/s on one table for a minute (`bench edits --hot --edits 9k`), the runs that waited for a builder were sampled every 2 s:
none in 14 samples of 20, and at most 7. No edit was refused, and the guards held.
