# Over HTTP, one frozen node behind a balancer fails lookups

Names: clients-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one of two serving nodes frozen behind HAProxy, 674 to 2,239 of 4,000 lookups failed at their deadline.

## Cause

By reading: only eight batches may be in flight. The frozen node gets every second request, and soon holds all eight for 0.5 s at a time.

## Fix

A batch that is silent for ten times `patience` is sent again while its earlier requests stay open, up to five requests in all, and the first answer wins. The tester's script then lost none of 4,000 in three runs.

Sending a batch again only once it was late had not been enough: 370 and 1,307 of 4,000 still failed. That gives four tries by the deadline, each of which meets the frozen node half of the time.

## Cost

A cluster that takes over 0.1 s for a batch gets it up to five times. A table that holds up a batch is set apart 0.5 s later than before.

## Test

`LateBatchTest.batchesAtAFrozenNodeKeepNoLookupFromBeingSent`, which failed before the fix. The class's other test now has a longer patience, so that it still reaches a late batch.
