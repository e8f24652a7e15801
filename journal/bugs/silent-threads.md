# A node's thread or schedule could end unseen

Names: silent-threads
State: fixed

## Who found it

A model, by reading. Another model fixed it.

## How it showed

It has not been seen on a real node. The node would have looked well while some of its work had stopped, such as the erasing of purged rows' files, or the pointer service's feed.

## Cause

An executor ends a schedule at the first error that escapes, and keeps that error to itself. Nodes set no handler for uncaught errors, so `Feed` and `Member` could end too, as could two loops of the engine.
Nothing noticed a scheduler that was wedged. The three checks of which scheduler owns a thing were asserts, which production turns off.
`Partition` gave a large write no outcome if anything but an `AlmanacException` was thrown as it started, and retries then joined the dead attempt.

## Fix

- Schedules go through `Rounds`, and the engine's loops through `Tasks.repeat`. A failed round is logged, and the next follows. The timers of Vert.x already did that.
- `NodeMain` halts the process on an uncaught error, except during a planned stop. So does a failure of a task that was started with `startVital`. Nodes that tests run inside their own JVM don't pass through `NodeMain`.
- `Watchdog` halts it once the engine or a partition has begun no task for a minute, and logs the stuck task's stack.
- The command line exits on an `Error`, so that other threads keep no sync or following backup alive.
- `Scheduler.requireCurrent` replaces the asserts, and `Partition` ends the write with any failure.

The first plan was to halt when an empty task had waited for a minute of the clock. That would have taken a paused process, a long queue and a starved machine for wedged.
The watchdog counts its own looks instead, starts again whenever any task gets a turn, and counts only processor time against a task that is running.

A tester, also a model, found that pointer nodes still didn't exit: Ratis sets a handler of its own when it is first told not to exit. `NodeMain` now tells it so before setting the handler.
Ratis's own threads are only logged, since they die of an ordinary disk error, which the member mends by starting Ratis again.

Threads with loops of their own, such as `Feed`, don't go through `Rounds`: the handler covers them. A task that waits for good without holding its scheduler's turn is not noticed.

## Test

`DiskDelayTest`, `WatchdogTest`, `CommitterThreadsTest.largeWriteThatMeetsABugAsItStartsFailsAndLeavesItsRetryFree`, `UncaughtErrorsTest`, `PointerThreadsTest` with a real pointer node, `TaskSchedulerTest.taskThatReachesForAnotherSchedulersStateIsRefused`, and `LayersTest.nodesAndTheSyncRepeatWorkOnlyThroughRounds`, which forbids the other ways to schedule.

## Cost

A node now exits where it would have gone on without some work, so it needs a supervisor to come back. Each has one more thread, and an empty task a second for each scheduler.
