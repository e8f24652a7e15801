# A cursor of the tables was taken for the dropped tables

Names: cursor-of-a-sibling-listing
State: fixed

## Who found it

A tester, which is a model. Another model repeated it on real processes, and fixed it.

## How it showed

With a cursor from the list of tables, `dropped=true` gave 200 and left a dropped table out. `/v1/tokens` did the like with `all=true`.

## Cause

A cursor's checksum lacked those two options.

## Fix

It covers them.

## Cost

A cursor of those two listings from before the upgrade gets 400.

## Test

`GuardHeadersTest.cursorServesOnlyItsOwnListing`.
