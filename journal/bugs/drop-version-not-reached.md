# A lookup at a drop's version got `version_not_reached`

Names: drop-version-not-reached
State: fixed

## Who found it

`FloorsTest`, once other changes had moved its schedule. A model traced and fixed it. It was not shown on a running cluster.

## How it showed

A lookup with the version of a drop waited its 2 s and got 503, from a node that had known of the drop nearly all that time.

## Cause

The node heard of the drop just after it had passed the lookup on. A holder that lagged said that it lacked the version, and the node gave that answer without another look at its own map.

## Fix

It looks again, and says `table_not_found` after a barrier. That costs nothing while the table exists.

## Test

Two cases of `FloorsTest.tableThatANodeHasCalledAbsentDoesNotReturnWithItsName` failed without it.
