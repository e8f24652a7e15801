# A follower's clock that jumped deleted its earlier points, or kept them for good

Names: follower-clock-deletes-points
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model fixed it.

## How it showed

In a unit test. With the clock a day ahead, the next tidying left only the newest point and the one before the jump. After the clock was put right, a point that was dated ahead stayed until that date, with rows that were purged since.

## Cause

`Retention` told a point's age by the wall clock alone.

## Fix

The cluster's steady time, which each point has, must agree that an hour is past. A point that is dated ahead goes by the steady time alone.

## Cost

Points stay longer by the time in which no builder ran. Each tidying reads some more headers.

## Test

`RetentionTest.clockThatJumpsNeitherEndsNorProlongsAPointsHours`, which failed without the fix.
