# Waiting edits held all turns to resend, so reads hung

Names: conn3-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With both committers frozen and 1,000 editors in one client, 192 of its 400 reads of another table took over 8 s, and 84 failed.

## Cause

The fix of record-known1 gave all calls 128 turns to be sent again. The waiting edits held them, so a read whose first attempt met a frozen node was not sent to another.

## Fix

Reads have turns of their own. Among reads and among writes, 128 further turns are kept for tables that hold none.

## Cost

At most 256 writes are sent again at a time, where it was 128, and only if they are of over 128 tables.

## Tests

`BacklogTest.editsThatHoldAllTurnsLeaveReadsAndOtherTablesTheirs`, which fails if all calls share the turns.

The script of record-known1 was run again on a machine with as much work as cores. With this client, edits waited 3.6, 5, 7 and 9 s beyond the outage, and only the first run passed. With the one before, run in turn with two of those, they waited 6 and 7 s. Every edit had an outcome. It was not run on a quiet machine.
