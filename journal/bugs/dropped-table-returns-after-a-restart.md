# A node called a table absent, restarted in an outage, and gave its rows again

Names: r3-vops-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A builder and a serving node were cut off while a table was dropped. A committer answered 404, restarted while the pointer service was down, and then forwarded to the old copy.

## Cause

The fix of [r2-vserve-1](restarted-node-stopped-forwarding.md) let it forward by a note that had only the versions which it had forwarded. 0.3.0-preview went back in the same way.

## Fix

Each drop leaves a floor before the mirror shows it. So does a 404, since it may rest on another node's later map.

## Cost

A node that doesn't serve decodes each pointer that changes, as serving nodes do. Not timed.

## Test

`FloorsTest.tableThatANodeHasCalledAbsentDoesNotReturnAfterItsRestart`, which failed without the fix.
