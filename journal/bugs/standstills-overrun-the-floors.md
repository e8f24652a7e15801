# A node's notes of copies that stand still overwrite its floors

Names: r3-core-1, r3-core-2
State: fixed

## Who found it

An independent tester of the core, which is a model.

## How it showed

A serving node that restarted twice during an outage answered version 1 after version 2. One that restarted with over 4,096 copies behind never loaded hundreds of its tables again.

## Cause

The fix of [forwarded-lookups-went-back](forwarded-lookups-went-back.md) put the floors between the standstills and the logs of the `Watermark`, and the standstills still ran up to the logs. So taking them cleared every floor, and a surplus one became a huge floor.

## Fix

They end where the floors begin.

## Cost

None.

## Test

`WatermarkTest.standstillsNeitherRaiseNorClearAFloor` and `FloorsTest.floorOutlastsAProcessThatWasNeverAsked`. Both were seen to fail without the fix.
