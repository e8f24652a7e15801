# A force that was never started counted for ever

Names: folders-2, try-forced-1
State: open if the others are out of reach at the command, and then save writes within its hour. No rule can end that

## Who found it

A model, by reading, after [the first fix of this kind](force-outlives-its-cause.md). Another model showed it on a cluster, and fixed it.

## How it showed

A stopped pointer node was forced, and left stopped while the other two confirmed five edits. Two hours later by the command's clock, it started beside one old disk. The edits were lost, and version 2 was given out after version 6.

## Cause

Only the node's own process ended the override. A forced store folder, such as one under a mount point, kept its privilege in the same way.

## Fix

The mark holds the time of the command, and counts for an hour, also in a process that is already waiting. After that a store folder counts as a lost disk. Tying the mark to a point of history was dropped: the command works on one stopped node, and can't know what the others have seen.

Within that hour the command still gave up writes that were saved after it. It now asks the other members first, and forces nothing if a leader and a majority answer. It then also removes an earlier mark.
At first it asked only the seeds in `cluster.json`, and so forced beside members that had joined later, as a tester (a model) showed. It now also asks the members that the node has saved, and all that any of those pointer nodes knows.

What remains: the others are down or cut off at the command, come back while the forced node stays stopped, save writes, and are lost again, all within the hour.
The forced node's disk and an emptied one are then the same, byte for byte, as if the others had never come back, and in that case the start must go ahead. So no rule can tell the two apart, unless some other node has survived that saw the writes. Such a witness is not used, since its point carries no time.

## Cost

An operator who takes longer must run the command again. So must one who forces a node before the others are stopped. The empty marks of earlier releases count no more.

## Test

`MemberDiskTest.overrideCountsOnlyWithinAnHourOfItsCommand` and `EmptyStoresTest.folderThatWasForcedHoursAgoMustBeForcedAgain`. Both fail with the time left unread.
In `PointerChangesTest`, `memberIsForcedOnlyOnceTheOthersNoLongerWork` fails without the question, for each of the three ways to know the others, and `forceThatWasNotUsedGivesUpNoWriteThatTheGroupSavedAfterIt` is expected to fail.
