# A group whose bucket was taken confirms changes of the map for 5 s

Names: r2-vlate-2
State: open

## Who found it

An independent tester of the fixes, which is a model.

## How it showed

A cluster of one node on S3 was paused, and a copy of its folder took the bucket. The first woke, and confirmed a revocation and a new tenant that its successor lacks. It is the remainder of [second-group-writes-for-5-s](second-group-writes-for-5-s.md).

## Cause

The era is checked after each request to S3, and every 5 s. These changes make no such request.

## Fix

None was tried.

## Cost

None.

## Test

None yet.
