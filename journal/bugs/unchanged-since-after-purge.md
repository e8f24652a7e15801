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

The first fix took such a key as edited in the version of the last purge. A second tester, also a model, showed that this gave 412 to keys that nobody had edited, after any purge (try4-3).
A snapshot now records the newest `clear` that a purge or a merge really dropped. A condition from that version on is decided exactly.

An older one can't be decided for a key without an entry: the guide promises that the table knows nothing of an erased key, so it looks like any other. Keeping the key or its hash would break that promise.
Such a batch gets 410 `version_expired`, which is true, in place of a 412 that may not be. Keeping the clears of keys that the file has anyway was considered. It only narrows the case, since the next merge drops them.

The old mark stays beside the new one, since uploads' bases and the trust in a file's count of rows rest on it.

## Cost

Snapshot format 3, with one more number. In a snapshot of format 2, the last purge counts as a dropped `clear`.

## Test

`EditsTest.purgeHidesNoEditFromABatchThatGivesAnEarlierVersion` failed before the first fix, and now expects 410. `purgeMakesNoKeyCountAsEdited` failed before the second.
