# An undo didn't replay a merge from just after the upgrade from 0.2.0

Names: r2-vlast-3
State: fixed

## Who found it

A tester of the fix of [old-upload-not-undoable](old-upload-not-undoable.md). Tester and fixer are models.

## How it showed

A wrong upload ended an edit on 0.2.0. Just after the upgrade, a merge with `on_clash=file` brought a new value. The undo of that upload brought the edit back over it.

## Cause

A merge looks for ended edits in the kept version, which such a table gets only in the cleaner's first round.

## Fix

Until then a merge logs all of its rows.

## Cost

Those merges store their rows twice, for as long as the undo lasts.

## Test

`FrozenFormatsTest.mergeJustAfterTheUpgradeEndsTheEditThatAnOldFilesUndoBringsBack`, on the archive of 0.1.0, whose last upload ended an edit. A `history_uploads` of 0 stands in for a cleaner that is late. It failed with the fix taken out.
