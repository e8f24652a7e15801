# Edits from the common pool ended with RejectedExecutionException

Names: conn3-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Of 5,000 puts in `CompletableFuture.runAsync`, over 1,000 threw it, with no fault. Some of those were saved.

## Cause

Each waiting call had the pool add a worker, which took the next task. At 256 spares `ForkJoinPool.managedBlock` throws. Waiting plainly would have hung, since the JDK completes a reply's future in that pool.

## Fix

The reader of a reply's body completes the call itself, so replies need no worker. A call waits plainly if the pool can add none. Blocking lookups wait in the same way.

A thread for each attempt, with the JDK's blocking `send`, was not built: it is cancelled by an interrupt, which can close the file that is being sent.

## Cost

The JDK still tells of a failed connection in the common pool. While that has no free worker, the call takes the failure for silence, and is sent again after its patience.

## Tests

`CommonPoolTest`, whose three tests failed before the fix. The lookups' wait has no test of its own.
