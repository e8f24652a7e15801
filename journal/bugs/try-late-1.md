# A file that the sync read while its table was dropped erases the writes after a restore

Names: try-late-1
State: fixed

## Who found it

A tester, which is a model, beside [the fix for drops](sync-without-a-table-keeps-no-base.md). Release 0.4.0 has it too.

## How it showed

A synced table was dropped. A pass read the source's next file, and failed. The table was restored, and a colleague uploaded or merged a newer value. The next pass loaded the old file over it, and exited with 0.
With an `edit` token every such pass fails, so it takes no fault.

## Cause

The cluster rightly says that the first pass saw another life of the table. But a restore brings the sync's note back with its last commit, so the pass took the table for one that it knew, and took today's version as the base.

## Fix

A pass that finds no base for its bytes now believes the cluster if the history has a drop since the sync's last commit. Each commit's tag holds the version that its pass read, in the second half of its UUID, since nodes of 0.4.0 know a sync's tag by that form.
A first try appended the version to the UUID, and the cluster then refused every upload.

Without the look at the history, a source that goes back to earlier bytes within a day of a change of columns would be refused.

## Cost

If a source goes back to bytes of the last day, and the columns have changed since, the pass reads the history. Below level 7, any commit counts as such a change. If the history doesn't reach the last commit within 20,000 entries, the file is refused until the bytes change.

## Test

`SyncTest.fileThatWasReadWhileItsTableWasDroppedOverwritesNothingAfterARestore` was expected to fail until the fix. `sourceMayGoBackToBytesFromBeforeADropOnceAnotherFileIsLoaded` checks the other side.
