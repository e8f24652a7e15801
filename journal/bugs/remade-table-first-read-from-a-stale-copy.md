# A client that was told that a table is missing takes no stale rows as its first of the new table

Names: remade-table-first-read-from-a-stale-copy
State: open

## Who found it

A model, while it fixed try-client-1.

## How it showed

A client gets `table_not_found`. Another makes the table. The first neither reads, writes nor follows it until the pointer service has been down for over 5 s. Its lookups of that table then fail until the outage ends, though the copies have the rows. A client that has met over 100,000 missing names does the same for every table that it has yet to read.

## Cause

Stale rows may be from before the drop. `table_not_found` has no version, and a stale reply doesn't say when its copy was last current, so the client can't tell.

## Why it stays

The cure is one of those two facts in the replies to `BATCH`, `LOOKUP` and lookups over HTTP, in a form that clients of 0.4.0 can read. There was no time for that. Taking the rows would bring back client4-5, which is a wrong answer.

## Test

`OutageTest.tableThatWasMadeAgainAnswersThoughItsFirstLookupFindsOnlyStaleCopies`, which is expected to fail.

## Cost

None.
