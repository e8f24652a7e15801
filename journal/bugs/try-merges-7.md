# An open replace erases the clash that a later merge gave to a later edit

Names: try-merges-7
State: open

## Who found it

A tester of the fix of test3-core-1, 6 and 7, which is a model.

## How it shows

A replace is open. A price is patched, and a merge clashes with the patch. The replace has that merge's price too, or a declared base. Once it commits, the edit is no longer a clash, and the same merge passes `on_clash=refuse`. No row changes.

## Cause

`RebaseRule.meet` gives an edit after the base a blank note, unless the row is a merge's that differs from the file's. The reference model's `Place.outrun` does the same, so the simulation can't see it.

## Fix

None was tried, for lack of time. The rule and the model would keep the note of a place that a merge has met since its edit.

## Test

`OldFilesTest.openReplaceKeepsTheClashOfALaterMergeWithALaterEdit` is expected to fail.
