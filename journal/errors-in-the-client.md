# Errors in the client's threads

A client lives in another program's heap, so an `OutOfMemoryError` can strike any of its allocations, and the program may go on. Models that tested 0.4.0 showed three results: [lookups that hang](bugs/lookups-hang-after-an-error.md), [local tables that stop](bugs/local-tables-stop-after-an-error.md), and [a folder with a gap](bugs/local-folder-with-a-gap.md).

## The decision

State that an error has interrupted is never used again.

- `Loop` wraps every task of a network thread. The first failure marks it broken, which needs no memory, and it runs no further task.
- A watchdog replaces broken lanes, and broken local tables. It is a plain thread that parks between rounds (`Rounds`), so it needs no memory to stay alive, and repeats a round that failed.
- `Deadlines` has a ticket for each call that waits. The watchdog ends a call whose lane is broken, or that is well past its deadline. Calls that are made of other calls have a ticket too, since `CompletableFuture` can lose a dependent stage to an error.

## What was weighed

None of these was built or timed.

| Option | Why not |
|---|---|
| Catch `Throwable` in each schedule, and go on | A lane's counts, and a table's list of unsaved segments, may be half changed. Only the placement, which steers and nothing else, goes on like that |
| Start anew at the next call | An idle process would keep purged rows in its folder |
| Replace all threads together | An error in a lane would cost the local tables, perhaps during an outage |
| Restore the tables from the folder, as after a crash | A deletion may have been on its way to the folder, and erased rows must not come back |
| `orTimeout` on each future | It takes a lock that all calls share, and its thread is an executor's, which can die too |
| Start anew whenever a call is overdue | A callback that blocks would then do it |
| Replace Java's HTTP client after some failed requests | Java 17 can't close one, so a long outage would pile up threads. Its selector thread is found by name instead, and a test shows when a JDK changes that |

## What is left

Java never initializes a class again once that has failed. If the error strikes the first use of a class, calls that need it fail until the process restarts. They still end by their deadline.
