# `cluster restart` stopped a table's only ready copy

Names: r3-ops-4
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

As a second copy was lent, one status said that no node held an only copy. The command stopped the first holder, and lookups got 503 for 4 to 8 s.

## Cause

The status asks each node what it is loading, and reads the placements up to a second later. A holder that was added between the two counted as ready.

## Fix

Each node's word comes with its revision, and covers no table that was placed later. The node that counts first catches up with all of them, and one that is cut off leaves the counting to another.

## Cost

`safe_to_stop` is false for a moment longer around each change of a placement.

## Test

`ZoneRisksTest.copyThatWasPlacedAfterItsHoldersReportDoesNotCount`.
