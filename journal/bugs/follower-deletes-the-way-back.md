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

The last point in an earlier format stays as long as its hour does.

## Cost

One more point for `--keep` hours after an upgrade. Each tidying reads two more headers for each chain.

## Test

`UpkeepTest.lastPointOfTheEarlierReleaseStaysAsLongAsItsHour`.
