# The cleaner failed on a label that had grown since its listing

Names: seed 85309
State: fixed

## Who found it

The simulation, which a model ran. A model fixed it.

## How it showed

One of 700 fresh seeds with purges, at 536b62d1, ended with a parser's exception in `delete purged runs`.

## Cause

By reading: an upload's attempts each save a label under one name, and a later one may be a byte longer. The cleaner read the listed length. The next round would have listed it anew, so nothing was lost or left.

## Fix

That now counts as the store being unavailable, and the step is tried again in the next round.

## Cost

None.

## Test

`ErasedBytesTest.runsGoThoughTheirLabelGrowsBetweenItsListingAndItsRead`, which another model wrote later. Without the fix it fails with the same exception, which confirms the cause.
The seed passes on 536b62d1 with this change. Any change to the engine changes what a seed meets.
