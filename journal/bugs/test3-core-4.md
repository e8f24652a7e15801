# An outage counted toward an edit's expiry if a builder lived through it

Names: test3-core-4
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

A put was to last 100 s. The pointer service was down for 105 s, and the edit was cleared soon after it returned. It was not early by the wall clock, but the manual says that such time doesn't count.

## Cause

The cleaner, and any node that sets the shared time, added all the time since the last move.

## Fix

They leave out the time in which the feed failed, beyond its first 3 s. A first try left out all silence, and so also the hours for which a node was paused. A node that alone was cut off is then behind the others, so it counts that time as doubt, and sets the shared time before it dates anything.

## Cost

After a committer or builder was cut off, expiries and the history may run later by up to that cut.

## Test

`ExpiriesTest.outageOfThePointerServiceCountsTowardNoExpiry` failed before the fix.
