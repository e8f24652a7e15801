# A node that was slow to answer was safe to stop

Names: ops1-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one pointer node down, another paused for 1.5 s, and the status called it `safe_to_stop`.

## Cause

A node that gave no report within a second was taken for dead, and a dead one for safe to stop.

## Fix

Every node is judged by those that could stand in for it, whether it answers or not. A rolling restart no longer skips its wait after one failed look, and a drain takes five failed looks, not one, for a dead builder.

## Cost

A node that is down can now be shown as not safe to stop.

## Test

`StandInsTest`, on a class that came with the fix, so it was not run on the old code. The tester's script showed the bug before, and not after. The two changes to the commands have no test of their own.
