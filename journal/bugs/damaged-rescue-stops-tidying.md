# A damaged rescue stopped all tidying for good

Names: r2-vback-4
State: fixed

## Who found it

An independent tester of the fixes, which is a model. The model that wrote them mended it.

## How it showed

With a rescue cut short and no table damaged any more, a follower deleted nothing, and `--verify` refused the folder. No release had this.

## Cause

Each rescue's header had to be read, and any unreadable file might be the newest.

## Fix

An unreadable rescue goes once no table is damaged, and is never taken for the newest point.

## Cost

None.

## Test

`UpkeepTest.damagedRescueHoldsNothingUpOnceNoTableIsDamaged`, which failed without the fix.
