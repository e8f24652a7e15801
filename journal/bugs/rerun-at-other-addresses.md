# After a change of nodes, the rerun of an upload lost its base

Names: grow-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

An upload was killed between its parts. A row was merged, and a node was added. The same command opened a new upload, and the merged row was gone.

## Cause

The bookmark was named after the list of URLs.

## Fix

[One key for all runs](../reruns.md). It is saved under the cluster's id, which `GET /v1/whoami` gives.

## Cost

One more request for each run.

## Test

`RetryMatrixTest.throughTheCommandLine`, whose reruns all go to another address.
