# A damaged table held up the removal of a dead serving node

Names: ops1-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`cluster remove` stayed at "holds no copies", and named no table.

## Cause

A holder went only once its successor had caught up, and none could load the table.

## Fix

A holder that is both dead and being drained goes at once. A live one still waits, since it may have the only sound copy, and the command now names the tables.

## Cost

A draining node that is only paused or cut off can lose its copies before their successors are ready.

## Test

`MovingCopiesTest.deadNodeIsDrainedOfATableThatNoOtherNodeCanLoad`, which failed before the fix.
