# A force that was never started counted for ever

Names: folders-2
State: open within the hour, as one of [the remainders](remainders-of-0.4.0.md). The rest is fixed

## Who found it

A model, by reading, after [the first fix of this kind](force-outlives-its-cause.md). Another model showed it on a cluster, and fixed it.

## How it showed

A stopped pointer node was forced, and left stopped while the other two confirmed five edits. Two hours later by the command's clock, it started beside one old disk. The edits were lost, and version 2 was given out after version 6.

## Cause

Only the node's own process ended the override. A forced store folder, such as one under a mount point, kept its privilege in the same way.

## Fix

The mark holds the time of the command, and counts for an hour, also in a process that is already waiting. After that a store folder counts as a lost disk. Tying the mark to a point of history was dropped: the command works on one stopped node, and can't know what the others have seen.

What remains: within that hour the command gives up whatever the absent members hold, also writes that were saved after it.

## Cost

An operator who takes longer must run the command again. The empty marks of earlier releases count no more.

## Test

`MemberDiskTest.overrideCountsOnlyWithinAnHourOfItsCommand` and `EmptyStoresTest.folderThatWasForcedHoursAgoMustBeForcedAgain`. Both fail with the time left unread.
