# RESP clients that gave up and reset could end a serving node

Names: try25-2; invariant 9; S15
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Clients sent lookups of 9,000 long keys for a version that the copy hadn't reached, reset their connections after about 0.1 s, and tried again. In two of seven runs a serving node of 256 MB ran out of heap.

## Cause

A connection that ended closed the charges of its lookups. They waited on for up to 2 s, and held their keys uncharged.

## Fix

What a command holds stays counted until its work has ended, as it does over HTTP. That covers the check of an unknown token too.

## Cost

Lookups that were given up count against their tenant's share until they end, so such clients get `-TOO_MANY_REQUESTS`.

## Test

`RepliesTest.commandWhoseConnectionHasEndedStaysChargedUntilItsWorkEnds`, which failed before the fix.
