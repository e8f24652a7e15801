# A store node gave up hidden records that no peer had

Names: r3-vstore-1
State: fixed, by undoing the change that caused it. No release had it

## Who found it

An independent tester of the fixes, which is a model. The model that had caused it undid it.

## How it showed

A sole store node started with a read error in a log, and a second node was added. When the error passed, the first deleted the log, and 2 of 40 tables were damaged for good.

## Cause

A fix of [bad-sector-under-a-partial-write](bad-sector-under-a-partial-write.md) took a peer with a sound disk to have every hidden object. But one that was added or emptied has only what this node could show it.

## Fix

Hidden records are never given up. Nothing records which peers were level with a node before its errors began, and lost rows are worse than purged ones that stay.

## Cost

That bug is open again for any number of nodes.

## Test

`HiddenRecordsTest.onlyReplicaOutlastsALongReadErrorBesideSoundPeers`.
