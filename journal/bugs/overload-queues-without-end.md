# Lookups queue without an end

Names: overload-queues-without-end
State: open. No fix has been tried

## Who found it

Models, in benchmarks on too few cores.

## How it showed

Lookups waited for 20 to 28 s, and without end on a table beyond memory. The simulation shows the second case with a disk that stalls.

## Cause

By reading: a line of `Lines` refuses what has waited too long only when other work enters or ends, and a read that has its turn has no deadline. The waits under a lack of processor time are not traced.

## Fix

None yet.

## Test

`ColdCopiesTest.lookupsThatQueueForADiskAreAnsweredOrRefusedInTime`, expected to fail.
