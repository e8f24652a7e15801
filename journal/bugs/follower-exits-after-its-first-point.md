# A follower exited on a fault just after its first point

Names: follower-exits-after-its-first-point
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

It printed that it was following, met a passing fault of the bucket in its first audit, and exited.

## Cause

Any failure of the first round ended it, and that round includes an audit.

## Fix

It ends only while it has no point.

## Cost

None.

## Test

`BackupTargetTest.followerOutlastsAFaultJustAfterItsFirstPoint`, which failed without the fix.
