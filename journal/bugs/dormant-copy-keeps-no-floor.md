# A node goes back if its dormant copy can't wake

Names: r3-core-3
State: fixed

## Who found it

An independent tester of the core, which is a model.

## How it showed

A node with a hung disk answered version 2, and minutes later version 1, from another copy that was behind.

## Cause

A roused copy is empty until the disk has been read, and had no floor in that time. After a second the lookup was forwarded without one.

## Fix

The copy gets the sleeper's version as its floor when it is roused. An inherited sleeper gets none, since a version would hide the revision that covers all that earlier processes gave.

## Cost

Such a lookup gets 503 if only older copies are in reach.

## Test

`FloorsTest.dormantCopyThatCannotWakeKeepsItsFloor`, seen to fail without the fix.
