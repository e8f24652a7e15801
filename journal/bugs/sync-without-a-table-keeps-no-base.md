# A sync whose first pass found no table keeps no base

Names: sync-without-a-table-keeps-no-base
State: open if no pass runs for a day after the table was made

## Who found it

The model that fixed feed4-3. Two other models narrowed it.

## How it showed

A pass read a file and failed, while there was no table. A colleague made the table and merged a newer price. The next pass merged the file over it.

## Cause

The base is kept in the table's note.

## Fix

A sync sends a change of the note that is always refused, under an idempotency key made of the bytes. The cluster repeats its first answer, so a later pass learns that there was no table. If the table was made empty, that version is the base. If an upload made it, the file is refused.

At first only a sync that merges asked, since merges stand against a replace. But a replace still erased a colleague's file, and any write that its options overwrite. Now every sync asks.

One case is open. The cluster forgets that answer after a day, so it is lost if no pass reads the file for that long after the table was made. Only a record that outlasts a day without a table could keep it, and the sync has no state of its own.

## Cost

Until its first commit, a sync makes one more write for each file that it reads. If a pass fails and an upload then makes the table, the file is refused even where it would have erased nothing. If its table is dropped and comes back by an upload or a restore within a day of the first load, the same bytes are refused.

## Test

In `SyncTest`, `fileThatWasReadBeforeItsTableWasMadeIsNotMergedOverLaterMerges`, `fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterMerge` and `fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterFile` failed before their fixes. `fileThatWasReadADayBeforeItsTableWasSeenIsNotMergedOverLaterMerges` is an expected failure.
