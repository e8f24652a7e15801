# Lookups queued without an end

Names: overload-queues-without-end
State: fixed

## Who found it

Models, in benchmarks on too few cores. A model fixed it.

## How it showed

Lookups waited for 20 to 28 s, and without end on a table beyond memory. The simulation shows the second case with a disk that stalls.

## Cause

A line of `Lines` refused what had waited too long only when other work entered or ended, and a read that had its turn had no deadline.

## Fix

A line sets an alarm for its oldest waiter. That holds for edits and heavy work too. A light lookup leaves a read behind after 1.25 s and asks another copy, or gets 503 after 2 s if there is none.
A heavy one does so once the disk is seen to hang. The copy stays cold while such a read lasts, since it would otherwise be read on an event loop again.

A copy that counts as warm is still read on an event loop. If the kernel has dropped its page and the disk then hangs, that loop stands still, as in a frozen process.

## Cost

One more task and one timer for each lookup that reads the disk. Not timed.

## Test

`ColdCopiesTest.lookupsThatQueueForADiskAreAnsweredOrRefusedInTime` and `otherCopiesAnswerForOneWhoseDiskHangs`, which fail without the fix.
