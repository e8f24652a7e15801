# A batch of lookups in one table of many columns got 413 from an idle node

Names: try11-1
State: fixed

## Who found it

An independent tester, which is a model, while it tried to break the fix of memory-4. Another model fixed it.

## How it showed

On heaps of 256 MB, 10,000 lookups in a table of 100 columns got 413 at its copy. At a node without a copy, about 600 of 1,000 lookups in a table of 500 columns got `too_large`.

## Cause

The fix of memory-4 charged every answer for its columns' names, though those of one table are the same. And a forwarded lookup whose names or rows didn't fit its first room asked again with 256 KiB, all of a batch at once, on one charge.

## Fix

The answers of one request share their table's columns, which are charged once. A heavy lookup at the copy itself, which wasn't charged for them at all, now is too.
At most 32 lookups of a request make their second try at a time. Once one of them has found no room, or no copy of its table within reach, those that wait fail at once.

## Cost

A forwarded batch of many lookups with over 8 KB of rows or names each takes a round trip for every 32 of them.

## Test

`BoundedUploadsTest.lookupsOfOneRequestShareTheirTablesColumnsAndTakeTurnsForMoreRoom`, which gets 413 without the fix. No test has the copies fall silent between the two tries.
