# A zone was safe to lose beside a full store disk

Names: ops1-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

One zone's store disk was full, and all three zones were `safe_to_lose`. Without another zone, edits got 507.

## Cause

Only readiness was counted, and a full node stays ready.

## Fix

A store node that lacks objects, or room for uploads, doesn't count toward the majority outside a zone. The risk names it.

## Cost

The store's status has a new field, `has_room`.

## Test

`ZoneRisksTest.onlyItsOwnZoneIsSafeToLoseWhileAStoreIsFullOrBehind` and `StandInsTest.storeIsWeakIfItLacksObjectsOrRoom`. They need the fix's new input, so only the tester's script was run on the old code.
