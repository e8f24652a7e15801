# Edits from the common pool hung the Java client

Names: try5-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

100 editors ran in `CompletableFuture.runAsync`, half of them on one table, with no fault. 301 edits were saved, and 11 ended after 30 s with an unknown outcome.

## Cause

The fix of record-known1 made callers wait for a turn. Those in the common pool tied up the workers on which the JDK hands over the replies that end turns.

## Fix

They wait in `ForkJoinPool.managedBlock`, so the pool adds a worker meanwhile.

## Cost

None.

## Test

`EditTurnsTest`, which failed before the fix.
