# After a purge, `unchanged_since` missed a clear

Names: core2-1, try4-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A key was deleted, purged, cleared and purged again. A put with a version from before all that got 200, and stored the erased values again.

## Cause

A key without an entry counted as never edited, though purges and compaction drop cleared entries.

## Fix

Such a key counts as edited in the newest version whose cleared entries may be gone.

## Cost

A condition that is older than a purge or a dropped clear also fails for keys that nobody edited. A tester reported that as try4-3. It stays, and the message names both causes: the
snapshot has one mark for all that a purge may have dropped, and an upload's base is refused by the same mark.

## Test

`EditsTest.purgeHidesNoEditFromABatchThatGivesAnEarlierVersion`, which failed before the fix.
