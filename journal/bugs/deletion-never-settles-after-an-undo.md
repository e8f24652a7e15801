# A deletion never settled after an undo

Names: grow-5
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it, and found two more cases by holding the reference model against the documented rule. That model had shared all three.

## How it showed

1. A key was deleted before, during and after a wrong file that was undone. No upload had had the key against the deletion, yet it never settled.
2. A put or a clear ended a deletion that two uploads had been against, and the key was deleted anew. An undo gave the new deletion the old count.
3. An odd file agreed with a put. The key was deleted under a wrong file, which was undone, and put again. The odd file and the usual one then settled the put.

## Cause

An undo notes that a later deletion was of a key that the last file lacked. That note hid the restored ones, so the count was taken to be full (1), and the value from before the agreement was lost (3).
A deletion's entry didn't tell whether its series began after a put or a clear, or after an upload had ended the last one (2).

## Fix

The undo's note takes on the restored count and values. A series now begins at the last put, clear or upload, so one that begins after the undone upload is known to be new.

## Cost

A deletion takes two to four bytes more, in the existing format. It reads its key's entry in any table that has an earlier base to go back to, where it did so only in a table with notes.
If an upload ended a deletion, and 0.2.0 then saved it again, an undo of that upload by this build starts its count anew.

## Test

`LastingDeletionsTest.undoLeavesADeletionTheCountThatItHasWithoutTheUndoneUpload`, of whose ten cases six failed before the fix, and the two orders with an undo in
`EarlierEditsTest.oddFileCostsNoEditThatIsSavedAgainBetweenItsSendings`, which both did.
