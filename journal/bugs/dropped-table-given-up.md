# Read errors that passed cost a dropped table its outcomes

Names: long-read-errors, try10-4
State: fixed

## Who found it

A model, while it tried on a cluster whether [read errors that count as damage](passing-read-error-called-a-loss.md) can destroy anything. It fixed it too.

## How it showed

The only store node gave read errors for 150 s, while the cleaner worked and the writers restarted. Afterwards all rows and outcomes of the five live tables were there. But retries of the edits of a table that had been dropped before no longer got their versions. No request had named that table meanwhile. Without the errors they did.

## Cause

A live table is salvaged only by a write that asks for it. A dropped one was salvaged by any write, also by the cleaner's move out of old segments, or by an edit. That gives up the outcomes that can't be read and, if the snapshot can't, the history from which a restore would bring the table back.

## Fix

A dropped table is salvaged only by a write that asks for it, makes the table anew, or purges it. The others get `table_damaged`.

A model that tested this fix found a path that it had left (try10-4): the close of an upload that was open at the drop, which the cleaner sends by itself. Retries of saved edits then got 404, and a restore 410. Now an upload is closed over a loss only while its tenant is being deleted, and committed over one only if it began after the drop and makes the table anew.

What remained ([since narrowed](drop-during-read-errors.md)): errors that last over a minute on every replica can't be told from a bad sector. A drop, an overwrite, or a write that makes a dropped table anew in that time still gives up what it can't read. The cleaner also deletes an unreadable pack whose claim has a segment, which holds all that a snapshot names.

## Cost

A dropped table that is really damaged stays among the troubles, and keeps its files and open uploads, until it is dropped again or made anew.

## Test

`DamagedTablesTest.droppedTableKeepsItsOutcomesThroughReadErrorsThatPass`, which failed before the fix and whose case `commit` fails without the rule for commits, `droppedTableWhoseSnapshotIsLostCanBeMadeAgain` and `tenantCanBeDeletedWhoseDroppedTableIsLostAndHasAnUpload`.
