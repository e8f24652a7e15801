# After a forced start, a returning store node dropped the last replica of a table's file

Names: forced-start-drops-the-last-replica
State: fixed. No release had it

## Who found it

Two models, by reading the fix of [returning-store-brings-purged-rows](returning-store-brings-purged-rows.md). Another model showed it on real processes, and fixed it.

## How it showed

A table of 50,000 rows was uploaded, the only pointer node's folder was copied, and one of three store nodes was killed. The table was dropped and purged, so the other two deleted its file. The pointer node was then forced to start from the copy, which names the table, and the third store node was started.

That node dropped its replica, and the export said that the store had lost the table's files. When the two `owed-*` files were deleted first, the export had every row. So it has with the fix, also after the third node is stopped again.

## Cause

Store nodes passed a deletion on whatever had happened to the map since. No map that names a deleted object can start, except by force.

## Fix

A deletion now belongs to a *branch* of history, which is the latest forced era, or else the line (`Point.branch`). The branch is in the file's name and in each message, and a node drops only what was deleted on its own branch.
A node that enters another branch forgets its deletions, those in memory too, and compares itself with its peers again. So it copies the objects back without a restart.

`OwedDeletions` also read its file from the start for each page. A page now begins at an offset.

## Cost

After a forced start, a returning node gives back all that was deleted while it was away, purged rows included, until the cleaner deletes it again. So does a node that returns without a readable `identity`.
A node that returns before the forced start still drops the objects, as if it had never been away.

## Test

In `StoreNodeFaultTest`: `nodeThatMissedDeletionsGivesTheObjectsBackAfterAForcedStart` and `nodeTakesNoDeletionFromPeersThatHaveYetToLearnOfAForcedStart`. Also `PointTest.branchChangesWithEachForcedStartAndLineButWithNoOtherStart`.
