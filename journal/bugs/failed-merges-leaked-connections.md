# After five failed merges, a follower never reached its bucket again

Names: r1-ops-5
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A bucket refused the reads of one step with 503. From the fifth try at the merge on, every call timed out, also once the bucket was well.

## Cause

Sixteen steps were opened ahead, and only one that was applied was closed. Each of the others kept one of 64 connections.

## Fix

Steps are opened sixteen at a time, and all of those are closed whichever fails.

## Cost

The next sixteen are opened only when the last are applied. Not timed.

## Test

`BackupFolderTest.pointThatFailsToBeReadLeavesNoStepOpen`.
