# A closed pipeline behind a long poll ended a node

Names: try8-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A read token sent 8,000 small requests behind a poll of 30 s, and reset the connection. A node of 256 MB ran out of memory after 64 such connections.

## Cause

The connection's charge ended with the connection. The poll went on, and through it all that had been decoded stayed in memory.

## Fix

`Backlog` keeps its charge until the connection is gone and every request that began on it has ended. That covers any request that outlives its connection.

## Cost

A tenant that does this may find its other deep pipelines closed for up to 30 s.

## Test

`BacklogTest.requestsThatWaitInAPipelineAreChargedWhileTheOneBeforeThemOutlivesTheConnection`.
