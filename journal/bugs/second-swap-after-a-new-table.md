# A small upload took two swaps just after its table was made

Names: the narrowed SmallUploadsTest
State: fixed

## Who found it

A model that checked the tests which fixes had changed. Another model fixed it.

## How it showed

`SmallUploadsTest.smallFileTakesOneSwapAndKeepsEdits` failed for 48 of 200 seeds without a wait that had been added to it. No outcome was wrong.

## Cause

A committer knows a table's pointer from its own swap, but reads the placement from its mirror, which follows only every 100 ms while nothing waits. So the next upload could find none, try to write one, and meet a conflict.
The earlier build had the same code, and passed by its timing.

## Fix

A committer that finds no placement first lets its mirror reach the pointer's revision.

## Cost

One read of the feed in that case, in place of a pack and a swap.

## Test

That test, without the wait, as it first was. It passed 200 of 200 seeds.
