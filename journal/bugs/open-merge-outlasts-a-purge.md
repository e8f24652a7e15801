# An erasure counted as done while an open merge had the purged cells

Names: open-merge-outlasts-a-purge
State: fixed

## Who found it

A model that tested columns on real processes. The model that fixed it found the second case.

## How it showed

A merge in parts was open, a column was removed, and the table was purged. `almanac_erasure_pending_tables` fell to 0, and the merge's parts still had that column's cells.

If the merge was too large to sort in memory, the cells even stayed after its commit, for as long as the table had the merge's run.

## Cause

Open merges hold up no purge, and the cleaner spares what an open upload owns. It didn't count that against the erasure.

A merge that outlasts a purge is built again under a new claim. It saved its sorted batches, which have the rows as they were sent, as runs of that claim. The cleaner keeps all runs of an owner of which a table names any.

## Fix

A table's erasure waits until no merge from before the purge is open, and the cleaner has then deleted the parts. Other tables' erasures, and merges that were opened later, are unaffected.

The sorted batches of every merge are now parts of its upload, so they go when it ends. That also frees room which no quota counted.

To abort the merge would end the erasure sooner, but merges are promised to outlast a purge.

## Cost

A merge that its client has abandoned keeps the erasure pending until it is aborted, or has been idle for a day.

## Test

`PendingErasuresTest.mergeFromBeforeThePurgeKeepsItPendingUntilItsPartsAreGone` and `mergeThatWasBuiltBeforeThePurgeLeavesNothingOfThatAttempt`, which failed without the fix. `mergeFromAfterThePurgeHoldsNothingUp` is a guard.
