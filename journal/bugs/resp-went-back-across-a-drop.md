# In a RESP pipeline across a drop, a copy's version could go back

Names: suspected (OpenReads)
State: fixed

## Who found it

A tester, which is a model, suspected the class. A model found this path by reading, and fixed it.

## How it showed

Only in a unit test. Open reads found version 10, no table, and 8 at a copy that lags. A fourth, which had found 9 at the first copy earlier, then went out as it was. That may not be the path that the tester meant.

## Cause

"No table" took the place of the newest version, so that was forgotten.

## Fix

The two are kept apart. On a cluster with one copy and with two, under edits and a drop, none of 370,000 pipelined replies then went back, at holders or forwarded.

A connection can still get an older version from another copy, when the one that gave the newer is out of reach. The promise is for each copy, and `min_version` reads forward across them.

## Cost

None.

## Test

`OpenReadsTest.missingTableAndACopyThatLagsDontHideWhatAnotherCopyHasAnswered`, which failed before the fix.
