# Merges used up a quota without changing a table's size

Names: r1-vback-1
State: fixed

## Who found it

An independent tester, which is a model. Another model worked on it.

## How it showed

After six merges, a table at two thirds of its quota got 507 for merges and for smaller files. A drop freed nothing.

## Cause

The fix of `room-outside-quotas` counted each rewritten file whole, also against its own table.

## Fix

Rewritten files no longer count. That part of [room-outside-quotas](room-outside-quotas.md) later got a bound of its own.

## Test

`HardQuotasTest.mergesThatChangeNoSizeLeaveRoomForNightlyFiles`.
