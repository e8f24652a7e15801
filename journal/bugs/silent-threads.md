# A node's thread or schedule can end unseen

Names: silent-threads
State: open

## Who found it

A model, by reading.

## How it showed

It has not been seen on a real node. The node would look well while some of its work has stopped, such as the erasing of purged rows' files, or the pointer service's feed.

## Cause

The schedules of `IdleConnections`, `Trash`, `CopyFolder`, `SpillFile`, `DiskDelay`, `HeapPages` and `BulkCores` end at the first error that escapes. So do the threads of `Feed` and `Member`, and nodes set no handler for uncaught errors.
`Fitness` never looks at a committer's partitions, so nothing notices one that is wedged.

## Fix

None was tried. One helper could repeat work through any error, and a default handler could halt the node. A node could also halt once a partition has ignored an empty task for a minute.

## Test

`DiskDelayTest.errorInOneRoundDoesNotEndTheScheduleUnseen` is expected to fail. It shows one of the schedules, and neither the threads nor a wedged committer.
