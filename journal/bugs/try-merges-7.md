# An open replace erases the clash that a later merge gave to a later edit

Names: try-merges-7, try-merges-8
State: open if the replace's own row equals the merge's. The rest is fixed

## Who found it

A tester of the fix of test3-core-1, 6 and 7, which is a model.

## How it shows

A replace is open. A price is patched, and a merge clashes with the patch. The replace has that merge's price too, or a declared base. Once it commits, the edit is no longer a clash, and the same merge passes `on_clash=refuse`. No row changes.

With a declared base, a merge from before the patch also counted as agreeing with it, so the next merge could settle the edit too early (try-merges-8).

## Cause

`RebaseRule.meet` gives an edit after the base a blank note, unless the row is a merge's that differs from the file's. The reference model's `Place.outrun` does the same, so the simulation can't see it.

## Fix

Where a merge's row is kept against the file's, an edit after the base is now left as it is under a declared base too, in the rule and in the model. That ends try-merges-8.
A row that equals the file's counts as the file's. For that case none was tried: the rule would have to keep the note of a place that a merge has met since its edit.

## Test

`OldFilesTest.openReplaceKeepsTheClashOfALaterMergeWithALaterEdit` is expected to fail. `mergeFromBeforeAnEditIsNoAgreementBesideAReplaceWithABase` failed before the fix.
