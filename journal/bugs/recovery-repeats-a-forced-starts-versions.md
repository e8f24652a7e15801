# A recovery after a forced start gives that start's versions out again

Names: test3-oper-2
State: open

## Who found it

An independent tester, which is a model.

## How it shows

A cluster's versions have jumped within the last 38 hours. It is backed up, forced on and written to, and then the backup is recovered. The next edits get the versions of those that were lost.

## Cause

Both jumps go 2^37 past the highest known version, or to the clock if that is higher. After a recent jump the first wins in both, and both know the same version.

## Fix

None was built. A model thought through two, and neither closes it:

- A recovery could jump several times as far. That holds for only so many forced starts, and keeps the versions ahead of the clock for days, in which two recoveries from copies of one folder collide.
- Each jump could land on the clock plus a multiple of 2^37. Two jumps would then differ, but the later can be the lower, and a lost `min_version` would not get 410.

`--above-version` with the forced start's version avoids it.

## Test

`RepeatedJumpsTest.recoveryPassesTheVersionsOfAForcedStartThatFollowedItsBackup` is expected to fail.
