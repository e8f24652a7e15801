# In a RESP pipeline across a drop, a copy's version could go back

Names: resp-went-back-across-a-drop
State: fixed

## Who found it

A tester, which is a model, suspected the class. A model found this path by reading, and fixed it.

## How it showed

Only in a unit test. Open reads found version 10, no table, and 8 at a copy that lags. A fourth, which had found 9 at the first copy earlier, then went out as it was. That may not be the path that the tester meant.

## Cause

"No table" took the place of the newest version, so that was forgotten.

## Fix

The two are kept apart. On a cluster with one copy and with two, under edits and a drop, none of 370,000 pipelined replies then went back, at holders or forwarded.

A connection could still get an older version from another copy, when the one that gave the newer was out of reach. It stays at one node for its life, so [that node's floor](other-roles-went-back.md) now prevents it.

## Cost

None.

## Test

`OpenReadsTest.missingTableAndACopyThatLagsDontHideWhatAnotherCopyHasAnswered`, which failed before the fix.
