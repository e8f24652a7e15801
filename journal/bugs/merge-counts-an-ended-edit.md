# A merge counts an edit that a replace has ended

Names: merge-counts-an-ended-edit
State: fixed

## Who found it

A tester, which is a model, in one of 720 fresh seeds of a story in `FeedHistoriesTest`. It was not shown on a running cluster. Another model traced it.

## How it showed

A key was patched, and a merge was opened with a base before that. A column's removal was undone meanwhile, and a replace with `overwrite_edits` ended the patch. The merge then reported 1 in `rebased_edits`, where the model demands 0. The rows were not at fault.

## Cause

The undo had been refused, so the column was still removed, and the key had an edit of it. The replace had the last file's rows, so it met the edits as a repeat does, which keeps those of removed columns.
It then ended the patch, and so was no repeat. The edit of the removed column stayed, though nothing could bring it back, and the merge counted the entry because it still held something.

## Fix

A merge takes such an entry for an empty one, and empties it (`Meetings.isLeftByReplace`). The replace can't leave it out itself: it may learn only in its last round that it is no repeat, and would have to meet all edits again.

## Test

`MergeOmissionsTest.mergeCountsNoEditThatAReplaceHasEndedSinceItsBase` is scripted, and replaces the test that played one seed. The model is unchanged.
