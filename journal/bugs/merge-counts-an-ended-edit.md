# A merge counts an edit that a replace has ended

Names: merge-counts-an-ended-edit
State: open

## Who found it

A tester, which is a model, in one of 720 fresh seeds of a story in `FeedHistoriesTest`. It was not shown on a running cluster.

## How it showed

A key was patched, and a merge was opened with a base before that. A column's removal was undone meanwhile, and a replace with `overwrite_edits` ended the patch. The merge then reported 1 in `rebased_edits`, where the model demands 0. The rows were not at fault.

## Cause

It is not traced. The contract allows either count, since the edit did come after the base. But in all other stories the replace leaves no entry for the merge to count, so the model stays as it is until we know why one was left here.

## Test

`FeedHistoriesTest.mergeDoesNotCountAnEditThatAReplaceHasEndedSinceItsBase` plays that seed, and is expected to fail.
