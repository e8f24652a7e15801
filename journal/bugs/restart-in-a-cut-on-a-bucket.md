# On a bucket, a remote node that restarts in a cut lacked its recently changed tables

Names: oper4-7
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

A remote zone was cut off, and its node's process restarted half a minute later. It gave 503 for a table that had changed within five minutes, until the cut ended. With store nodes it answers.

## Cause

`Reserve` shelved a copy after five quiet minutes, or at once if the store seemed down. A bucket is probed only after a call has gone unanswered, and a node that is cut off makes none.

## Fix

`Reserve` also shelves every copy once the feed has been silent for 3 s.

## Test

`RemoteZonesTest.zoneOfAClusterOnABucketAnswersAgainAfterARestartEarlyInACut`.

## Cost

While the pointer service is out of reach, each serving node writes its recently changed small tables to its disk once.
