# An erasure stayed pending on a healthy cluster

Names: try-backups-3
State: open for a store node that has no room for its repairs

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

With `store_repair_millis=30000` and all nodes up, `almanac_erasure_pending_tables` never fell to 0. By its reading, the tester expected the same of a full store node, and of a copy that fails to load. The simulation showed both.

## Cause

An erasure waits until the store nodes' repairs lag by less than 60 s. But that lag is up to three times the setting when all is well, and it grows while a node can't save what it lacks.

A serving node kept the files of its last run for as long as any copy failed to load. They may hold purged rows, so it couldn't confirm an erasure, and those bytes did stay.

## Fix

The 60 s now count beyond the usual lag. A serving node deletes its old files once an erasure waits for them and each missing copy has been tried.

A full store node still holds up the erasure's end, though the bytes are erased. A listing need not ask every store node, so only the finished repairs show that the cleaner has seen what a returning node brought back. To end without them, it would need a listing that each node answers. That was not built.

## Cost

A copy that loads after such a failure fetches its files again. With seldom repairs, a store node may lag for up to four minutes before an erasure counts it as away.

## Test

`ReturningStoreTest.erasureEndsThoughTheStoreNodesRepairSeldom` and `PendingErasuresTest.copyThatFailsToLoadAfterARestartKeepsNoPurgedRowsOnItsNode` failed before the fix. `ReturningStoreTest.erasureEndsThoughAStoreNodeHasNoRoomForRepairs` is an expected failure.
