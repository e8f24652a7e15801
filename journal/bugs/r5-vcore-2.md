# An undo from the history hid merges that followed the kept version's end

Names: r5-vcore-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

With `undo_seconds` below `history_seconds`, a wrong file ended five edits, and its kept version expired. Merges were confirmed, and the file was undone from the history. Two rows showed the old edit instead of the merge, and a third was absent.

## Cause

A merge looked only at the kept version for edits that an undo may bring back. But the history allows an undo too, and an undo that is under way may outlast both.

## Fix

Without a kept version, `UndoableEdits` takes every key for edited while the history has the version before the file and that has any edits, or while its undo is open. It goes by what has expired, not by the settings, and a raised setting brings nothing back.

## Cost

In that time merges log all their rows in the trail, which no quota counts. With the default settings that is only during an undo that outlasts its version. A merge without a kept version also looks through the history's links and the open uploads.

## Test

`UndoableEditsTest.mergesStayInAnUndoFromTheHistoryOnceTheKeptVersionHasExpired` and `mergesStayInAnUndoThatOutlastsItsVersion` fail without the fix. `mergesLogNoRowsWhereNoUndoCanBringEditsBack` holds that ordinary merges log no more than before. The tester's script gives the right rows on real processes.
