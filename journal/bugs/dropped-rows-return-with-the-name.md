# A node that had called a table missing gave its dropped rows again

Names: faults4-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A table was dropped and made again. A node that had answered `table_not_found` then forwarded to a copy that had missed the drop.

## Cause

The node left a note of the absence for its next process. The living one kept the dropped table's last version as its floor.

## Fix

The `Directory` is the only source of "absent", so it keeps a revision that covers every drop which it may have told of, for each of 4,096 hashes of names. Every forwarded lookup demands it.

Two plainer cures were rejected, by reasoning. An entry in `Floors` for each missing name would let a flood of such names evict the real floors. Noting the mirror's revision at each denial would let that flood raise all floors in an outage, and would miss the denials that other threads give.

One order of events is not covered, and was not run. A node that only serves learns of a drop from another node's mirror, while its own mirror stops between the table's move to this node and that drop. It would load its own copy of the old version.

## Cost

32 KiB on each node. A copy that was behind before the drop of a table with the same hash is passed over until it catches up.

## Test

`FloorsTest.tableThatANodeHasCalledAbsentDoesNotReturnWithItsName` failed without the fix: for a whole map and a share, after a new file and a restore.
