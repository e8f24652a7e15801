# An undo left an edit settled that only the wrong file had agreed with

Names: undo-leaves-a-settled-edit
State: fixed

## Who found it

The model that built undos over merges wrote it down as a limit. Another model fixed it.

## How it showed

A wrong file has an edit's value, and a merge then brings a new one, which settles the edit. After the undo of the file the edit is gone. Without that file the merge would have clashed, and the edit stayed.

## Cause

An undo left every edit ended that a merge had ended, whatever that end rested on.

## Fix

A settled edit comes back if nothing else can have agreed with it: it had no agreement before the undone upload, and no merge between the two named its key.
A trace now has that earlier merge. The edit then meets the merges' rows like any that comes back. The reference model has the same rule.

## Cost

A number more in some traces. In a trace of 0.3.0-preview the earlier merge is unknown, and the edit comes back.

## Test

`FeedsTest.undoBringsBackAnEditThatAMergeSettledOnlySinceTheWrongFileAgreed`, and the random histories of `FeedHistoriesTest`.
