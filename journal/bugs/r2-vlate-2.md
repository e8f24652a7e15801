# A group whose bucket was taken confirmed changes of the map for 5 s

Names: r2-vlate-2
State: fixed

## Who found it

An independent tester of the fixes, which is a model. Another model fixed it.

## How it showed

A cluster of one node on S3 was paused, and a copy of its folder took the bucket. The first woke, and confirmed a revocation and a new tenant that its successor lacks. It is the remainder of [second-group-writes-for-5-s](second-group-writes-for-5-s.md).

## Cause

The era is checked after each request to S3, and every 5 s. These changes made no such request. By the code, a cluster with store nodes had the same gap.

## Fix

`VettedMap` asks the store for its era before it sends a swap that changes a tenant, a token or a limit. A check after the swap would not do, since the retry would find its own change and call that a success.

## Cost

Each such change waits for one read of the mark. While the store is out of reach, these changes get 503 like all other writes. A revocation [takes effect all the same](r3-vstore-2.md).

## Test

`VettedMapTest.groupThatAnotherHasOvertakenChangesNoTenantOrToken`.
