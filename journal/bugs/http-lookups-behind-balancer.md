# Over HTTP, one frozen node behind a balancer fails lookups

Names: clients-6
State: open

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

With one of two serving nodes frozen behind HAProxy, 674 to 2,239 of 4,000 lookups failed at their deadline.

## Cause

By reading: only eight batches may be in flight. The frozen node gets every second request, and soon holds all eight for 0.5 s at a time.

## What was tried

A late batch is now sent again whole before it is split by table, and its node is suspected. That was not enough: 370 and 1,307 of 4,000 still failed in two runs. Freeing a batch's place sooner is untried.

## Cost

A table that holds up a batch is set apart 0.5 s later than before.

## Test

`LateBatchTest.batchesAtAFrozenNodeKeepNoLookupFromBeingSent`, which is expected to fail.
