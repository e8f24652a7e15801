# A recovery after a forced start gives that start's versions out again

Names: test3-oper-2
State: fixed, for up to 15 forced starts between a backup and its recovery

## Who found it

An independent tester, which is a model.

## How it showed

A cluster's versions have jumped within the last 38 hours. It is backed up, forced on and written to, and then the backup is recovered. The next edits get the versions of those that were lost.

## Cause

Both jumps go 2^37 past the highest known version, or to the clock if that is higher. After a recent jump the first wins in both, and both know the same version.

## Fix

A forced start now goes only 2^33 past the highest known version, or to the clock. So a recovery passes 15 of them, and runs no further ahead of the clock than before.
Where the clock is behind, that still covers 100 days of a thousand commits a second to one table. Two other ways were weighed:

- A recovery could jump several times as far. That holds for only so many forced starts, and keeps the versions ahead of the clock for days, in which two recoveries from copies of one folder collide.
- Each jump could land on the clock plus a multiple of 2^37. Two jumps would then differ, but the later can be the lower, and a lost `min_version` would not get 410.

## Cost

With a clock that is behind, a forced start covers 100 days of lost commits at the highest rate, where it covered four years.

## Test

`RepeatedJumpsTest.recoveryPassesTheVersionsOfAForcedStartThatFollowedItsBackup` was expected to fail until the fix.
