# A store node that returned after long gave purged rows back to its peers

Names: returning-store-brings-purged-rows
State: open. The rows are erased again at once, but still reach the peers

## Who found it

An independent tester, which is a model, by reading. Another model showed it in a test, and fixed it.

## How it showed

A store node was away for longer than the history after a purge. On its return the other nodes copied its segments and runs, purged rows included, and these stayed for the history's length again. It was shown in the simulation, not on real processes.

## Cause

The cleaner erases such objects again only while the erasure's record exists, and dropped that record after the history's length, whoever was away.

## Fix

The record stays until every store member is back and has reconciled, and the cleaner has since been over the whole store twice. The peers still copy the objects first, since they can't tell garbage from an object that they have lost.

A third model ran it on real processes: one of four store nodes was replaced, six tables were purged, the history passed, and the others restarted. On its return all three peers got purged rows, and 15 s later no node had any.

That copying is open, and no fix was built. A peer could pass over old objects of a node that returns, but a returned disk must also mend a table that has lost a file, and only the cleaner can tell the two apart.

## Cost

One small record for each purged table stays in the map while a store node is away, until it returns or is removed.

## Test

`ReturningStoreTest`. `StoreNodeFaultTest.repairDoesNotBringBackWhatWasDeletedBeforeTheOthersRestarted` is expected to fail.
