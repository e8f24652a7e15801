# On a bucket, a remote node that restarts in a cut lacks its recently changed tables

Names: oper4-7, remote forwarding
State: open

## Who found it

An independent tester, which is a model.

## How it showed

A remote zone was cut off, and its node's process restarted half a minute later. It gave 503 for a table that had changed within five minutes, until the cut ended. With store nodes it answers.

A node that restarts in a cut may also [get a newer version from another remote zone](../testing-of-0.4.0-zones.md), and then needs that zone for the table.

## Cause

`Reserve` shelves a copy after five quiet minutes, or at once if the store seems down. A bucket is probed only after a call has gone unanswered, and a node that is cut off makes none.

## Fix

None was tried. The node could shelve its copies, or probe, once its feed is silent.

## Test

`RemoteZonesTest.zoneOfAClusterOnABucketAnswersAgainAfterARestartEarlyInACut` is expected to fail, and shows oper4-7. No test shows the other.
