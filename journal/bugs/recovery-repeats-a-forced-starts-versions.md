# A recovery after a forced start gives that start's versions out again

Names: test3-oper-2
State: fixed, for up to three forced starts between a backup and its recovery

## Who found it

An independent tester, which is a model.

## How it showed

A cluster's versions have jumped within the last 38 hours. It is backed up, forced on and written to, and then the backup is recovered. The next edits get the versions of those that were lost.

## Cause

Both jumps go 2^37 past the highest known version, or to the clock if that is higher. After a recent jump the first wins in both, and both know the same version.

## Fix

If the backup's versions are so near the clock, a recovery goes four times 2^37 past them. That passes three forced starts, also those of 0.4.0.

| Other way | Why not |
|---|---|
| A smaller jump for forced starts | Built and taken back. The released Java client knows a jump by a gap of 2^36, so it would have taken a lost `min_version` for met |
| Always the larger jump | Every recovery would run days ahead of the clock |
| The clock plus a multiple of 2^37 | Two jumps would differ, but the later can be the lower, and a lost `min_version` would not get 410 |

## Cost

After such a recovery the versions are six days ahead of the clock. In that time, a second recovery from another copy of the backups needs `--above-version`, where it did for 38 hours.

## Test

`RepeatedJumpsTest.recoveryPassesTheVersionsOfAForcedStartThatFollowedItsBackup` was expected to fail until the fix.
