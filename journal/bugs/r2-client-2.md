# The rerun of a cut pipe left the first run's upload open

Names: r2-client-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After the rerun had committed, purges got 409 for a day. The fix of cut-pipe-rerun-erases-a-merge brought this.

## Cause

The rerun goes in one request, and never opened the upload in parts that it would have aborted.

## Fix

It finds that upload by its key, and aborts it before it sends its file.

## Cost

Two more requests for such a rerun.

## Test

`RerunTest.aPipeThatWasCutOffKeepsItsBaseAndItsRerunHasOneOutcome`. It failed with the fix taken out.
