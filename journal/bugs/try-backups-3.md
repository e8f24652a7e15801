# An erasure stayed pending on a healthy cluster

Names: try-backups-3
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

With `store_repair_millis=30000` and all nodes up, `almanac_erasure_pending_tables` never fell to 0. By its reading, the tester expected the same of a full store node, and of a copy that fails to load. The simulation showed both.

## Cause

An erasure waits until the store nodes' repairs lag by less than 60 s. But that lag is up to three times the setting when all is well, and it grows while a node can't save what it lacks.

A serving node kept the files of its last run for as long as any copy failed to load. They may hold purged rows, so it couldn't confirm an erasure, and those bytes did stay.

## Fix

The 60 s now count beyond the usual lag. A serving node deletes its old files once an erasure waits for them and each missing copy has been tried.

A later model freed the erasure from one full store node. A listing need not ask every store node, so the repairs must show that the cleaner has seen what a returning node brought back. But that needs only the others' repairs: once a majority of each object's holders
have copied from all nodes, every listing shows it. So all must answer, and those majorities must be level. Two full nodes among an object's three holders still hold erasures up, as does one of two. The store then takes no put of that object either.

## Cost

A copy that loads after such a failure fetches its files again. With seldom repairs, a store node may lag for up to four minutes before an erasure counts it as away.

## Test

`ReturningStoreTest.erasureEndsThoughTheStoreNodesRepairSeldom` and `PendingErasuresTest.copyThatFailsToLoadAfterARestartKeepsNoPurgedRowsOnItsNode` failed before the fix. `ReturningStoreTest.erasureEndsThoughAStoreNodeHasNoRoomForRepairs` was an expected failure, and passes. The last fix was shown only in the simulation.
