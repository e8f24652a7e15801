# Three gaps in the fixes of forced starts and drops

Names: try-versions-1, try-versions-2, try-versions-3
State: fixed

## Who found it

A model that was asked to break [those fixes](../forced-start.md), on real processes. Another model fixed them, and nobody has tried to break these mends.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A table that was dropped before a builder had visited it could not be restored | The drop kept a version whose runs were gone, and the builder rebuilds only the last version's | A drop or a new file gets 503 while a run is still to be rebuilt | `OlderMapTest.tableThatIsDroppedBeforeItsVisitCanBeRestored` |
| An upload of a token whose revocation was lost committed, though the token got 401 | A commit asked whether its token had ended, and not whether it was suspended | It asks whether the token works | `OlderMapTest.suspendedTokenCommitsNothingThatItHadBegun` |
| `abandon_history=true` cost a sound table its week after a drop | The drop went by the option alone | It also looks whether anything is lost | `KeptVersionsTest.leaveToAbandonTheHistoryCostsASoundTableNothing` |

Each test failed before its fix.

## Cost

After a forced start, drops and replaces of busy tables wait for a builder. A drop with `abandon_history` reads the last byte of each of the table's files.
