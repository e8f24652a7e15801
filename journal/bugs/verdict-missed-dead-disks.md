# The verdict was `degraded` while dead, hung or full disks stopped every edit

Names: r1-core-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The disks of two of three store nodes died, hung or filled, and their processes lived on. Every edit failed, and the verdict stayed `degraded`.

## Cause

The verdict counted each store node that answered, and asked of the pointer service only whether it had a leader.

## Fix

A node reports whether its durable folders fail or stall, and a store node whether it takes edits. The verdict is `down` unless majorities of the voters and of each object's holders can save.

## Cost

Two more fields in a node's status.

## Test

`VerdictTest`, in the two cases that begin `clusterIsDownOnce`.
