# A full store refused the drop that its error advised

Names: ops3-4, full-6
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

Once edits had filled the store nodes, a drop and a purge got the same 507 as the edits, and nothing but more space helped.

## Cause

Every commit went into the shared pack, by the same prompt put. So did a tenant's deletion, the abort of an upload, and the move of a quiet table out of old segments, without which those never go. The limit on the number of objects refused that put too. A drop also waited for merges, which fail in a full store.

## Fix

Such a commit is tried again in a pack and a claim of its own, by a put that names its `Relief`. So no edit rides along, and no segment has gaps for the refused packs. A purge's files take the same way. Each kind stops at its own share of the reserve, so that those which may be many or large leave room for drops, and drops for the compaction of logs. Only moves count against the number of objects. A drop no longer waits for merges. The error advises a purge too, since a drop alone keeps the files for undo.

## Cost

A claim and an object for each such commit, only while the store is full. Whatever shares the disk is left 1/64 of a reserve, where it had 1/16. A purge whose files don't fit still gets 507, and may take the room of edits until the cleaner has deleted them: at once for data files, and for runs after the history or the table's next purge. A full S3 bucket can keep no room, and is as before. A put has a new parameter, within the unreleased protocol.

## Test

`FullStoreTest`, `StoreDiskFaultTest.aFullDiskKeepsRoomForEachKindOfPutThatFreesSome` and `DiskSpaceTest`. The limit on objects was not run on a cluster.
