# A token with edit access passed its limits

Names: edit-token-passes-its-limits
State: fixed

## Who found it

An independent tester, which is a model, saw each case once. A model fixed them.

## How it showed

An `edit` token sent a part into an upload that a `write` token had opened with `allow_schema_change`, and its commit ended that upload. It emptied a table by a merge, or by undoing the first upload.
A file with `as_edits` removed more rows than `max_removed_percent` allows, with any token.

## Cause

Rights were checked against the options of an upload, for the two tokens that opened and committed it. Nothing looked at who sent parts, or at what a merge or an undo left. The guard of removals listed two of the three kinds of file.

## Fix

A part, a commit or an abort by an `edit` token gets 403 unless that token could have opened the upload. The upload stays open, and the key stays free.
The committer refuses such a token's upload if it leaves no row of a file that had some. `max_removed_percent` holds for `as_edits`, against the rows of its base.

Two more leads of that tester are within the promises: `on_clash=file` is not among the options that `edit` lacks, and a tenant's totals name no table.

## Cost

An `edit` token can no longer undo a table's first upload. A file with `as_edits` may need `allow_shrink=true`.

## Test

Three tests in `RightsTest`, on real processes, which failed without the fix: `editAccessTakesNoPartInAnUploadThatItCouldNotHaveOpened`, `editAccessEmptiesNoTableByAMergeOrAnUndo` and `fileThatIsSavedAsEditsRemovesNoMoreThanTheTableAllows`.
