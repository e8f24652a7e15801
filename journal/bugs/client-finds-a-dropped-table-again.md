# A client that was told of a drop found the rows again

Names: client4-5
State: fixed

## Who found it

A model, as a tester of 0.4.0. Another suspected the like race in local tables from reading.

## How it showed

One copy had missed a drop. A client got `table_not_found` from another copy, and then the dropped row from that one.

## Cause

`table_not_found` has no version, so the client kept asking for the one from before the drop. A local table could likewise publish an edit that was on its way, just after the refusal.

## Fix

The client notes each such answer of a current node for a table that it has seen, by any call. Rows of that table, local ones too, then count only once `GET T`, which passes a barrier, has given its present version. The lookup is repeated with that version.

Asking for one version more was considered first. It fails when an edit that the client never saw lies between its version and the drop: a copy at that edit still answers. Sending the drop's version would change the reply to `BATCH`, which clients of 0.4.0 can't read.

Two later fixes complete this: [names that the client never read](unread-table-found-after-its-drop.md), and [other proofs that a table is back](remade-table-gives-no-rows-in-an-outage.md).

## Test

`DropsTest`, whose two tests failed without the fix.

## Cost

At most one request when a dropped table comes back.
