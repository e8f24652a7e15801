# A job's newest merge was dropped with exit code 0

Names: feed4-5
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A job's first file was cut off, and its second was merged. Its third had the first one's bytes, took that one's key, and so lost to the second.

## Cause

The command asked only whether an upload had followed the commit, which this run had just made.

## Fix

It asks whether one has followed the first run's start, before it commits, and then exits with 8. Other bytes at one path, or from one command, end the earlier record, so a value that changes back there is simply a new upload. See [the decision](../reruns-of-commands.md#only-the-same-bytes-are-a-retry).

## Cost

One more request for each upload, which reads the table's version.

## Test

`RerunMatrixTest`, and `RerunTest.aValueThatChangesBackIsNotDroppedAfterTwoRunsWithoutAnOutcome`.
