# History in a block that was given up answered 500

Names: r2-vstore-1
State: fixed

## Who found it

An independent tester of [the fix for bad blocks](r1-vback-3.md), which is a model. Another model fixed it.

## How it showed

Once the cleaner had zeroed a bad block, `changes` over the versions in it got 500 `internal`, where they had got 503.

## Cause

The new form passes the store's checksums, so the file fails only its own. That failure had no error code.

## Fix

It is `unavailable` on every route, and in calls between nodes.

## Cost

None.

## Test

`FailuresTest`. The calls between nodes have no test of their own.
