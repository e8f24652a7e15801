# An operator's command could wait an hour in vain

Names: the suspected hangs of `cluster remove` on a stale backlog, and of `up` behind a waiting command
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model confirmed and fixed both.

## How it showed

A store node that was lost while a peer was copying from it left that peer's `repair_backlog` above 0 for good. No other store node was then safe to stop, and removing the lost one waits for that.

A rotation or a change of nodes that waited for a stopped node held the folder's lock, so `almanac up` couldn't start that node.

## Cause

The backlog counted objects that only the lost node had offered. Most waits didn't look whether the nodes still ran.

## Fix

What a silent peer has offered is no backlog. What another peer has too is counted there, and no store node is safe to stop while a listed one is down.

A command that has waited 10 s gives up if a node of this machine has stopped, and says how to go on. The node that is being removed doesn't count, nor one that was lost before a change began.

## Cost

Such a command also gives up over a node that its step didn't need.

## Test

`StoreDiskFaultTest.whatOnlyALostPeerOfferedIsNoBacklog` and `LostNodesTest.commandThatWaitsForAStoppedNodeMakesWayForUp`, which failed before the fix.
