# A file that was saved as edits overwrote a later deletion

Names: core5-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A file with `as_edits=true&base=N` added a row that version N lacked. Someone deleted that key after N, even while the upload was open. The upload got 200, and the row was served again, 4 times of 4.
The mirror case lost a put: the file removed a row that a later edit had put with the same values. In a table with only a key, that was every later put.

## Cause

`HandEditing` saw a conflict only where a cell had a third value. A row is there or not, so its presence never has one.

## Fix

It is also a conflict if an edit after the base holds the absence of a row that the file adds, or the presence of one that it removes. Such a conflict has no `columns`.
The simulation's model demands the refusal, after later uploads too.

Left as they were:

- A later `clear` holds nothing, so the file may add that row.
- A later edit that repeats a cell's old value. That was wrong: see [as-edits-over-a-cell-set-back](as-edits-over-a-cell-set-back.md).
- A later patch that filled a column that the file lacks was already a conflict with the row's removal.

## Cost

Such files now get 409. No format changes.

## Test

`HandEditsTest.addedRowConflictsWithALaterDeletionThatUploadsHaveMet` and `removedRowConflictsWithALaterPutOfTheSameValues`, and the API's `MergesTest.listOfKeysKeepsALaterDeletionAndALaterPut` for each way that keys match. All failed before the fix.
