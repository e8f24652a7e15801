# A file that the sync read while its table was dropped erases the writes after a restore

Names: try-late-1
State: open

## Who found it

A tester, which is a model, beside [the fix for drops](sync-without-a-table-keeps-no-base.md). Release 0.4.0 has it too.

## How it showed

A synced table was dropped. A pass read the source's next file, and failed. The table was restored, and a colleague uploaded or merged a newer value. The next pass loaded the old file over it, and exited with 0.
With an `edit` token every such pass fails, so it takes no fault.

## Cause

The cluster rightly says that the first pass saw another life of the table. But a restore brings the sync's note back with its last commit, so `Note.knowsNothingOf` is false, and `Delivery.bindBase` takes today's version as the base.

## Fix

None was tried. One is to believe the cluster whenever the note has no base for those bytes, and the table was dropped after the note's last commit.
Without that last condition, a source that goes back to earlier bytes within a day of a change of columns would be refused.

## Test

`SyncTest.fileThatWasReadWhileItsTableWasDroppedOverwritesNothingAfterARestore` is expected to fail.
