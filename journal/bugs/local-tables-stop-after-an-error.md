# After one `OutOfMemoryError`, local tables stopped following

Names: client4-4
State: fixed

## Who found it

A model that reviewed 0.4.0 suspected it, and another showed it.

## How it showed

30 s after a purge, with the cluster well, the purged row was still in the folder, and was served in an outage.

## Cause

An error ended the local tables' schedule, or their thread, and nothing started either again.

## Fix

Any failure in that thread or the folder's breaks the tables. The watchdog erases them and the folder, and starts new ones, which keep the same tenants. See [the design](../errors-in-the-client.md).

## Test

`LocalTablesTest.localTablesStartAnewAfterTheirThreadHasEnded`, which failed without the fix.

## Cost

All local tables are fetched again after such an error. During an outage there are then no local answers.
