# After `almanac down`, a node can't start on a full disk

Names: faults4-3
State: open

## Who found it

An independent tester, which is a model.

## How it showed

The node exited with "No space left on device". After SIGTERM it starts on the same full disk. It was also seen once after a power cut, and that was not traced.

## Cause

A node writes its pid over the old file, so as to need no room. `LocalCluster.stop` deletes that file.

## Fix

None was tried. The file could stay, or the node could start without it.

## Test

`LeftoversOfCommandsTest.downKeepsTheBlockThatAStartOnAFullDiskNeeds`, which is expected to fail. It fills no disk, and asks for the first of those cures.
