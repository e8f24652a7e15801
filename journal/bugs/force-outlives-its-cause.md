# An override outlived the start that it was for

Names: stale-force
State: fixed

## Who found it

A model, by reading. Another model showed it on a cluster, and fixed it.

## How it showed

A forced pointer node had a full disk, and the other two ran on without it. Later both stopped, and one came back with an old disk. The forced node started a group with that one, past the other nodes' evidence: five confirmed edits were lost, and version 2 was given out after version 6.

## Cause

The mark was deleted only once an image had been installed.

## Fix

The override also ends when a leader has committed the node's barrier, which proves a working group. It ends in memory even if the mark can't be deleted. A founder's invitation doesn't end it, since that group may never get a majority.

What remains: a mark that can't be deleted counts again if the process restarts and finds no group.

## Cost

None.

## Test

`PointerDiskErrorTest.forceEndsOnceAGroupWorksThoughItsMemberCannotWrite`, which failed before the fix.
