# A node whose disk had died was never replaced

Names: members-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A voter's file system was shut down under its process. It kept its vote beside an idle spare, and an orderly reboot of another voter then stopped all writes. By reading, store nodes and spares had the same fault, and so had a disk that hangs.

## Cause

Every judge of a node asked only whether it answers: the reconciler's survey, the members' polls, and the store's probes.

## Fix

The `FolderWatch` now covers the pointer role, and notices a probe that hangs. A node whose durable folder fails gives no checkup, so it is replaced and is no successor. Its store says so in each probe, and is treated as one that is down, though it still gives what it can read. Its member gives no report unless it still works or can lend its log, so the others resume, leave pledges and can be forced as beside a dead process.

A member also reports a log that has stalled for three elections' time. It then counts toward no quorum that another relies on: not for `safe_to_stop`, and not for a join that would void a sound pledge. A stopping voter leaves its pledge once another has been busy or stalled for 10 s.

## Cost

One small synced write every 5 s on pointer nodes. A pointer or store node whose disk takes over 15 s for a sync is unready until it ends.

## Test

`LostNodesTest.nodeWhoseDiskIsDeadIsReplacedThoughItAnswers`, `PointerStallTest.followerWhoseDiskHangsStandsInForNobodyAndThenCountsAsAbsent`, and cases in `NeedsTest`, `CensusTest` and `StoreNodeFaultTest`.
