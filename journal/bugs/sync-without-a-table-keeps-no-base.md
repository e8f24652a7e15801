# A sync whose first pass found no table keeps no base

Names: sync-without-a-table-keeps-no-base
State: open

## Who found it

The model that fixed feed4-3. Another model narrowed it.

## How it showed

A pass read a file and failed, while there was no table. A colleague made the table and merged a newer price. The next pass merged the file over it.

## Cause

The base is kept in the table's note.

## Fix

A sync that merges sends a change of the note that is always refused, under an idempotency key made of the bytes. The cluster repeats its first answer, so a later pass learns that there was no table. If the table was made empty, that version is the base. If an upload made it, the file is refused.

Two cases are open. The cluster forgets that answer after a day. And a sync that replaces doesn't ask, since merges stand against it and it would be refused needlessly, so it erases later writes if it overwrites them.

## Cost

Until its first commit, a merging sync makes one more write for each file that it reads. If its table is dropped and comes back by an upload or a restore within a day of the first load, the same bytes are refused.

## Test

`SyncTest.fileThatWasReadBeforeItsTableWasMadeIsNotMergedOverLaterMerges`, which failed before the fix. `fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterMerge` is an expected failure.
