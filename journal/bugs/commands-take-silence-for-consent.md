# The operator's commands go on without an answer

Names: roll4-1, roll4-2, roll4-3, roll4-4
State: open

## Who found it

An independent tester, which is a model.

## How it showed

- **roll4-1.** A node on another machine was cut off for 15 s during `cluster rotate secret`. It was never restarted, and the command succeeded.
- **roll4-2.** An interrupted `join` was run again. That node could never reach the next machine that joined.
- **roll4-3.** `cluster prepare-stop` passed a paused node that had a table's only copy.
- **roll4-4.** `cluster drain` called a builder drained while it was passing an upload on. The stop cut that upload.

## Cause

- `RollingRestart.startStopped` takes a failed connection for a stopped node, and nothing checks that its process is new.
- The first `join` leaves its entry in cluster.json, and the rerun takes another id. The file's address then outranks the map's for the next machine with the first id.
- `Watch.seenBy` gives an empty status after 3 s, which `prepareStop` takes for a node with nothing to hand over.
- `NodeStatus.checkup` counts only the uploads that the node builds itself.

## Fix

None was tried. A restart could compare the process's start, a rerun could take its entry up, `prepare-stop` could ask the other nodes, and a checkup could count relayed uploads.

## Test

`SilentNodesTest` shows roll4-1, as `cluster restart --changed` has it, and roll4-3. `LeftoversOfCommandsTest.rerunOfAJoinTakesUpTheEntryThatTheMapNeverGot` shows the second id of roll4-2. They are expected to fail. No test shows roll4-4.
