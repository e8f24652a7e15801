# After `almanac down`, a node couldn't start on a full disk

Names: faults4-3
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

The node exited with "No space left on device". After SIGTERM it starts on the same full disk. It was also seen once after a power cut, and that was not traced.

## Cause

A node writes its pid over the old file, so as to need no room. `LocalCluster.stop` deleted that file.

## Fix

The file stays, as it does after SIGTERM. It counts only while its owner holds the folder's lock. A new pid file is also synced, since a power cut could leave it empty and without a block. That is the likely cause of the other sighting, but was not shown.

A node that has never run in a folder still needs one free block there.

## Test

`LeftoversOfCommandsTest.downKeepsTheBlockThatAStartOnAFullDiskNeeds`. It fills no disk, but the tester's script does.

## Cost

One sync at a node's first start.
