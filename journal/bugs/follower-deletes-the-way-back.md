# After an upgrade, a follower deleted the old release's newest point

Names: follower-deletes-the-way-back
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes, and fixed it.

## How it showed

A followed cluster of 0.3.0-preview was upgraded. Within seconds the new follower had deleted every point that the old release could recover. The manual gives that recovery as the way back.

## Cause

Each hour keeps one point, and that was the new full backup.

## Fix

The last point of each earlier level stays as long as its hour does. At first only the newest of those stayed, and a tester found that two upgrades within an hour deleted the oldest.

## Cost

One more point for `--keep` hours after each upgrade. Each tidying reads two more headers for each chain.

## Test

`UpkeepTest.lastPointOfEachEarlierLevelStaysAsLongAsItsHour`, which failed before each fix.
