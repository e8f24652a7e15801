# An idle follower of many tables stopped its tenant's large requests

Names: try-room-2
State: fixed

## Who found it

A tester of [the fix that charged followers](work-that-no-tenant-is-charged-for.md), which is a model. It came with that fix, and reached no release.

## How it showed

One connection followed 7,500 tables at a node with a budget of 32 MB. The tenant's uploads, exports and large lookups then got 429 on every try.

## Cause

Followed tables were charged to the tenant's own share. Heavy work is admitted only if as much stays free as that share holds already, and they never end.

## Fix

They have a share of their own, as a tenant's connections do.

## Cost

A tenant that follows all that it may can hold half of what is left too.

## Test

`FollowersTest.tenantThatFollowsAllThatItMayStillHasRoomForALargeRequest` failed before the fix.
