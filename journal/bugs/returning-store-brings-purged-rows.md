# A store node that returned after long gave purged rows back to its peers

Names: returning-store-brings-purged-rows
State: open in that further faults have the rows copied back for a while. The erasure is pending until they are gone again

## Who found it

An independent tester, which is a model, by reading. Other models showed it, and fixed it in two steps.

## How it showed

A store node was away for longer than the history after a purge. On its return the other nodes copied its segments and runs, purged rows included, and these stayed for the history's length again.
After the first step it was run on real processes: one of four store nodes was replaced, six tables were purged, and the others restarted. On its return all three peers got purged rows, for 15 s.

## Cause

A node remembered its deletions for 10 minutes, in memory, and after that took garbage for an object that it had lost. The cleaner erases such objects again only while the erasure's record exists, and dropped that record after the history's length, whoever was away.

## Fix

The record stays until every store member is back and has reconciled, and the cleaner has since been over the whole store twice.

Each store node now also passes its deletions on to a peer before it copies from it (`PeerDeletions`), and keeps them in a file while that member is away (`OwedDeletions`). A peer that was added or emptied meanwhile knows of none, so a node that starts asks all peers before it offers anything.

A deletion names the whole seal of one put, and is not passed on if the name is in use again. So a returned disk still mends what the others have lost, and a later put is safe. Objects that were put over 10 minutes after the member left aren't noted, which bounds the file.

A third step ended the erasure's false end. Until then it counted as done while a store node was away with the rows. Now it waits until every store member is back and has reconciled, and the cleaner has found nothing of it in a pass that began after that (`Absences`, `Clearances.startOver`). See [the other nodes' case](cut-off-zone-keeps-purged-rows.md).

## What is open

The peers still copy purged rows from the returning node, and keep them until the cleaner's second erasure, in these cases. The erasure is pending meanwhile.

- All nodes that saw the deletion are down or have lost their disks.
- The absent node has another put of the object than they had.
- It was only cut off, and a new node reaches it first.
- The cluster was [forced to start](forced-start-drops-the-last-replica.md) meanwhile, or the node has no readable `identity`.

A model tried a fix of the first case, and it failed. An emptied node copied an object only once two peers had offered it. The purged objects then stayed off the emptied nodes, and the expected failure passed.
But it lost confirmed data after one lost disk. Objects were put while one node was away, and one of their two holders was then emptied. It never copied them back, and with the other holder stopped they were called missing. The same steps pass without that change.

No rule among store nodes alone can do better. Once the nodes that saw a deletion have lost their disks, the remaining folder is the same as if there had been no deletion, and then it holds the last replica.
Only the cleaner knows what the map names, and it can list the store only once enough nodes have copied what they lack. Nor can a store node hold back whatever predates the erasure's record, since a segment also holds other tables' files.

The third case could be narrowed if a node asked its peers for deletions before each pass over its objects, and not only once after its start. That was not run. A frozen peer would then delay every such pass by 3 s, and a full node begins one ten times a second.

## Cost

One small record for each purged table stays in the map while a store node is away. Each other store node keeps about 90 bytes on its disk for each older object that it deletes meanwhile, and that file outlasts the member's removal.
Each deletion is sent once more by each holder to each peer, in batches. A node that starts beside a frozen peer offers its objects 3 s later. Packs that were joined and deleted while a node was away no longer come back to mend their segment.

## Test

`ReturningStoreTest`, which failed before the third step at its check that the erasure is pending, `OwedDeletionsTest`, and in `StoreNodeFaultTest`: `repairDoesNotBringBackWhatWasDeletedBeforeTheOthersRestarted`, `emptiedNodeCopiesNothingDeletedFromOneThatReturns` and `deletionThatANodeMissedSparesALaterPutOfTheName`.

`StoreNodeFaultTest.repairDoesNotBringBackWhatWasDeletedBeforeTheOthersLostTheirDisks` is expected to fail. It shows the first open case.
