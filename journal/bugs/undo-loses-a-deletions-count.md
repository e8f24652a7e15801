# An undo lost a deletion's count, so that it settled

Names: leads-12
State: fixed

## Who found it

An independent tester, which is a model, in a random history. A model fixed it.

## How it showed

A file had a deleted key. The version before it was restored, the key was deleted again, and the restore was undone. After a second file with the key the deletion still settled, and the row came back.

## Cause

A deletion's entry names the first deletion of its series, and the count in the notes holds only for that series. An undo brought back the notes, but left the later entry with the series of the undone state.

## Fix

A deletion that an undo or a restore applies last joins the series of the deletion that comes back, or begins its own if none does. A count that an earlier build has lost stays lost, and later uploads count anew.

## Cost

None.

## Test

`LastingDeletionsTest.deletionKeepsItsCountThroughARestoreAndItsUndo`, which failed before the fix. The reference model had this right.
