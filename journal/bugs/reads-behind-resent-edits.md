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
