# A sync whose first pass found no table keeps no base

Names: sync-without-a-table-keeps-no-base
State: open if the cluster forgets the reading, after a day, before a pass sees the new table

## Who found it

The model that fixed feed4-3. Two other models narrowed it.

## How it showed

A pass read a file and failed, while there was no table. A colleague made the table and merged a newer price. The next pass merged the file over it.

## Cause

The base is kept in the table's note.

## Fix

A sync sends a change of the note that is always refused, under an idempotency key made of the bytes. The cluster repeats its first answer, so a later pass learns that there was no table. If the table was made empty, that version is the base. If an upload made it, the file is refused.

At first only a sync that merges asked, since merges stand against a replace. But a replace still erased a colleague's file, and any write that its options overwrite. Now every sync asks.

A tester then found [two more ways](try-regress-1.md): a drop, and a token that may not make the table.

One case is open. The cluster forgets that answer a day after the first question, and the next pass asks anew. So it is lost if the table is made after the last pass of such a day, and before the next pass. Only a record that outlasts a day without a table could keep it, and the sync has no state of its own.

## Cost

A sync makes two more writes in each pass that finds new bytes. If a pass fails and an upload then makes the table, the file is refused even where it would have erased nothing. If its table is dropped and comes back by an upload or a restore within a day of the first load, the same bytes are refused.

## Test

In `SyncTest`, `fileThatWasReadBeforeItsTableWasMadeIsNotMergedOverLaterMerges`, `fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterMerge` and `fileThatWasReadBeforeItsTableWasMadeOverwritesNoLaterFile` failed before their fixes. `fileThatWasReadADayBeforeItsTableWasSeenIsNotMergedOverLaterMerges` is an expected failure.
