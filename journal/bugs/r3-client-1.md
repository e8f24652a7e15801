# Sync erased a merge from its watch, if that had a tag or the source had `on_conflict=refuse`

Names: r3-client-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The pass exited with 0, and the merged value was gone. With `refuse` and `overwrite_edits`, so was an edit.

## Cause

The commit got `source_changed` or `conflict`. The pass took that for a lost race, and sent the same bytes again with a new base.

## Fix

The commit depends on the sync's note, and no longer on the table's tag, so no person's tag refuses it. And the sync leaves `on_conflict=refuse` out. To fail the pass instead would only leave the loss to the next one.

A pass that commits nothing for another cause, such as a kill or a person's replace, is still followed by a new upload. That is [failed-pass-loses-its-base](failed-pass-loses-its-base.md).

## Cost

A sync always rebases.

## Test

`SyncTest.mergeThatIsSavedDuringAPassStaysWhateverItsTagOrOnConflict`. It failed with the fix taken out.
