# A merge counted toward the quota for good

Names: r1-vback-2
State: fixed

## Who found it

An independent tester, which is a model. Another model worked on it.

## How it showed

After one merge, `history_bytes` stayed above the table's size when the history had expired, and another table's nightly file got 507.

## Cause

The fix of `room-outside-quotas` counted the trail of merges, which doesn't expire with the history.

## Fix

The trail no longer counts. That part of [room-outside-quotas](room-outside-quotas.md) later got a bound of its own.

## Test

`HardQuotasTest.mergesThatChangeNoSizeLeaveRoomForNightlyFiles`.
