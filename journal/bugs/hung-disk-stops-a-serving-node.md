# A hung disk stopped a serving node that had its rows in memory

Names: r1-core-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With its folder frozen, a serving node answered no lookup and no health check until the disk came back.

## Cause

A node without an archive of classes had Java list each class that it loaded, in the node's folder. Java writes that on the thread that loads the class, and a fault makes event loops load new ones.
The log is written on the calling thread too, and `almanac up` keeps it in the same folder.

## Fix

The list lies in `/dev/shm`, and is unlinked as the node starts. The log goes through `LogOutput`: a thread waits half a second at most for its line, and none waits while the log is behind.

## Cost

About 1 MB of memory in a process that lists its classes. Without `/dev/shm` a node makes no archive, and starts more slowly. A log that hangs keeps 2 MB of lines, and then leaves lines out, audit lines too, and says so.

## Test

`ClassArchiveTest.listOfLoadedClassesIsOnNoDisk` and `LogOutputTest`. The tester's script needs root and a loop device.
