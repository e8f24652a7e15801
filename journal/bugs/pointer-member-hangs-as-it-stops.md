# A pointer member hangs as it stops

Names: pointer-member-hangs-as-it-stops
State: open where Ratis closes itself after a failed write

A model found this, and wrote this page.

**Seen.** `PointerChangesTest` never ended on three starved cores. A thread dump showed a deadlock inside Ratis 3.3: `SegmentedRaftLog.close` holds the log's write lock and joins the thread that evicts its cache,
and that thread was waiting for the lock. On a node, a planned stop would have lasted until it was killed, and a member that stops Ratis in order to resume would never have come back.

**Fix.** `RaftRun.close` ends that thread first, while nobody holds the lock. Ratis has no method for that, so it takes the private field. A time limit on the close was rejected, since a member would then also go on beside a run whose disk merely hangs.

**Left.** Ratis can still meet the race when it closes itself after a failed write. No test forces the race, which was seen once. It shares the test of [another wait of Ratis](change-of-voters-never-ends.md).
