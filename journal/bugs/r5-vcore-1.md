# An undo hid merges that were saved during a read error

Names: r5-vcore-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A wrong file ended five edits, and the pack with those edits got a read error. Merges with `overwrite_edits=true` and `on_clash=file` were confirmed. The error passed, and the file was undone. Two rows showed the old edit instead of the merge, and a third was absent.

## Cause

A merge logs its row only for keys that have edits in the kept version. It took one that it couldn't read for one without edits, so the undo had no log by which to end them.

## Fix

`UndoableEdits` takes every key for edited if the kept snapshot or its edits can't be read. So it does if the history before an upload of 0.2.0 can't be read, which had the same flaw, and has no test of its own. Merges that were saved without a log before this fix still have none.

## Cost

While a kept version can't be read, merges log all their rows in the trail, which no quota counts. If the damage lasts, that goes on until the version expires, a week by default, or until the next new file.

## Test

`UndoableEditsTest.mergesDuringAReadErrorOfTheKeptVersionStay`, for the snapshot and for the edits. Both fail without the fix. The tester's script gives the right rows on real processes.
