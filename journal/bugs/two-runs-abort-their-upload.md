# Two runs of one `almanac upload` aborted their upload

Names: a lead of conn4
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

One run was paused, the same command was started again, and the first went on while the second committed. In two of three tries both exited with 5, and nothing was saved.
In the third, the first said to start a new upload, though the file was committed.

## Cause

They share a bookmark, and so the upload. The slower run's next part got `upload_closed`, which it took for a flaw of the file, and so it aborted the upload.

## Fix

On `upload_closed` a run aborts nothing, and reports the upload's outcome, as a run does that finds it closed at its start. A lock was rejected, since a suspended run would hold it for ever.

## Cost

None.

## Test

`UploadTest.twoRunsOfOneCommandShareTheOutcome`, which failed before the fix.
