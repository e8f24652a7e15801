# After one `OutOfMemoryError`, lookups never ended

Names: client4-3
State: fixed

## Who found it

A model, as a tester of 0.4.0.

## How it showed

Another job of the application ran out of heap and let go. Threads that were in `lookups.get` waited for good, and later lookups hung or failed.

## Cause

Only the lane's thread kept the deadline. An error dropped the batches in its hands, or ended the thread, and nothing noticed.

## Fix

A watchdog keeps every call's deadline, and replaces lanes whose thread has met any failure. The placement's thread outlives errors, and Java's HTTP client is replaced if its thread has ended. See [the design](../errors-in-the-client.md).

## Test

`ErrorsTest`, whose three tests failed without the fix.

## Cost

One more thread for each `Lookups`, which wakes 20 times a second, and three small objects for each call that goes to the network.
