# The rerun of a committed upload committed again after an undo

Names: grow-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

An upload committed and lost its reply. Somebody undid a merge and sent another. The rerun committed the file again, and the merged row was gone.

## Cause

The command read the history to guess whether the user wanted a new upload, and took an undo for a replacement.

## Fix

[One key for all runs](../reruns.md). A rerun reports its key's outcome and never starts another upload. The guess is deleted.

## Cost

To load the same file again after such a rerun, run the command once more. The rerun says so.

## Test

`RetryMatrixTest`, with the change `UNDO_AND_MERGE`.
