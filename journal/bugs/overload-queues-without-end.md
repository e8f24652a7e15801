# Lookups queued without an end

Names: overload-queues-without-end
State: open for a disk that hangs under a warm copy, and for a lack of processor time. The lines and cold copies are fixed

## Who found it

Models, in benchmarks on too few cores. A model fixed it.

## How it showed

Lookups waited for 20 to 28 s, and without end on a table beyond memory. The simulation shows the second case with a disk that stalls.

## Cause

A line of `Lines` refused what had waited too long only when other work entered or ended, and a read that had its turn had no deadline.

## Fix

A line sets an alarm for its oldest waiter. That holds for edits and heavy work too. A light lookup leaves a read behind after 1.25 s and asks another copy, or gets 503 after 2 s if there is none.
A heavy one does so once the disk is seen to hang. The copy stays cold while such a read lasts, since it would otherwise be read on an event loop again.

**What stays open.** A copy that counts as warm is still read on an event loop. If the kernel has dropped its page and the disk then hangs, that loop stands still, as in a frozen process. Nothing tells of that before the read, and moving every read of a mapped file
to other threads would cost each lookup two hand-overs.

The waits of 28 s came from a benchmark that sent more than the cores could answer, and never gave up. They are still not traced. A node refuses nothing that it hasn't yet read from its socket.

## Cost

One more task and one timer for each lookup that reads the disk. Not timed.

## Test

`ColdCopiesTest.lookupsThatQueueForADiskAreAnsweredOrRefusedInTime` and `otherCopiesAnswerForOneWhoseDiskHangs`, which fail without the fix. `copyThatSeemsWarmTakesNoEventLoopToAHungDisk` is expected to fail.
