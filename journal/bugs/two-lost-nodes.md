# Two lost nodes blocked each other's removal

Names: two-lost-nodes, ops1-3
State: open

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With a committer and a builder lost, `cluster remove` of each said that the other was not ready.

## Cause

Every change wanted all other nodes ready, and the rollout would then have started and awaited the dead one.

## Fix

A change leaves alone the dead nodes that it doesn't need.

The bug stays open for two lost voters of three, and for two lost store nodes outside one zone. One of them must be started again, with an empty folder if need be. A second model checked why. The two may have confirmed a write between them in their last moment, and no other node can know that they didn't. To go on by itself, the cluster would have to give such writes up. Starting one empty is the operator's consent to that. Two lost voters of five are removed like any others.

## Cost

None.

## Test

`LostNodesTest`. It was not run on the old code; the tester's script was. `RemovalsTest.twoDeadStoreNodesOfFiveCanBeRemoved` is expected to fail.
