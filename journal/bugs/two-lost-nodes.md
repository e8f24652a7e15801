# Two lost nodes blocked each other's removal

Names: ops1-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With a committer and a builder lost, `cluster remove` of each said that the other was not ready.

## Cause

Every change wanted all other nodes ready, and the rollout would then have started and awaited the dead one.

## Fix

A change leaves alone the dead nodes that it doesn't need. One of the pointer nodes needs those, and one of the stores needs all nodes, so lost store nodes are removed last. Two lost pointer nodes, or two lost store nodes, still block each other: one of them must be started again, with an empty folder if need be.

## Cost

None.

## Test

`LostNodesTest`. It was not run on the old code; the tester's script was.
