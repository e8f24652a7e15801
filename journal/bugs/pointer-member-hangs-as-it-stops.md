# A pointer member hangs as it stops

Names: pointer-member-hangs-as-it-stops
State: fixed

A model found this, and wrote this page.

**Seen.** `PointerChangesTest` never ended on three starved cores. A thread dump showed a deadlock inside Ratis 3.3: `SegmentedRaftLog.close` holds the log's write lock and joins the thread that evicts its cache,
and that thread was waiting for the lock. On a node, a planned stop would have lasted until it was killed, and a member that stops Ratis in order to resume would never have come back.

**Fix.** `MapStateMachine.close` ends that thread first, while nobody holds the lock. Ratis calls it before it closes the log, also when it closes itself after a failed write, which a first fix in `RaftRun.close` had missed. Ratis has no method for that, so it takes the private field. A time limit on the close was rejected, since a member would then also go on beside a run whose disk merely hangs.

**Test.** `PointerDiskErrorTest.ratisThatClosesItselfWaitsForNoThreadThatNeedsItsLock` has that thread ask for the lock just as it is told to end. It failed with the first fix.
