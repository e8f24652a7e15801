# A copy on a hung disk stayed stale for good

Names: copy-stays-on-a-hung-disk
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed and fixed it.

## How it showed

In the simulation, the disk of the only holder hung, and the table was replaced. A minute later no node had the new version.

## Cause

A copy counted as stuck only once a load had failed, and a load on a hung disk never ends.

## Fix

A stale copy on a disk that is not sound counts as stuck too, so the balancer makes it elsewhere.

## Cost

None.

## Test

`ShardMovesTest.aCopyThatCannotFollowOnAHungDiskIsMadeElsewhere`, which fails without the fix.
