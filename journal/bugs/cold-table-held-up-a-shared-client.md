# One tenant's cold table slowed all tenants of a Java client

Names: user-1, cold-table-held-up-a-shared-client
State: open for a burst, and for forwarded lookups. No fix of those has been tried

## Who found it

A model that tested 0.2.0. Another model fixed it.

## How it showed

Beside two lookups a second of a table that was paged out, other tenants' p99 went from 4 ms to between 48 and 99.

## Cause

RESP replies keep their order, and a connection ran no further command while a read waited for the disk.

## Fix

After `ANYORDER`, such a read answers `LATER` at once, and its reply follows when it is ready. Moving slow tables to a second connection would have needed no new command, but the client learns that a table is slow only after it has held the others up, and most cold tables are read rarely.

## Cost

Nothing for a read that doesn't wait. A node stops a connection while 10,000 keys wait, so the client holds a tenant back once 5,000 of its keys do. A burst that is sent before the first `LATER` arrives can still pass that. Lookups that a node forwards stay in order.

## Test

`SlowTableTest`, and `RespTest.inAnyOrderACommandThatWaitsHoldsUpNoOther`. `SlowTableTest.burstBeforeTheFirstReplyCannotFillThatRoomEither` is expected to fail.
