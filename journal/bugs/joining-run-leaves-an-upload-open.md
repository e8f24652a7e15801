# A second run of one upload command left an upload open

Names: try19-c
State: fixed

## Who found it

A tester, which is a model, by reading the code. Another model showed it on a cluster and fixed it.

## How it showed

A run of `almanac upload` found another run's bookmark only after it had compared its file with the table's last. It finished that run's upload and ended with exit 0, but an empty upload of its own stayed open.

## Cause

A run opens its upload before the comparison, to fix the base, and reads the bookmark again after it.

## Fix

At first, a run that joined another's upload aborted its own. Now [the bookmark is saved before the upload is opened](resumed-upload-loses-its-base.md), so a run that joins opens none.

The upload of a killed run that nobody resumes, as with `--restart`, is still left for the cluster to abort. A run can't tell it from one that another run is sending.

## Cost

None.

## Test

`UploadTest.runThatComparesItsFileSharesItsUploadAndLeavesNoneOpen`. It replaced the first fix's test, which moved a bookmark in during the comparison.
