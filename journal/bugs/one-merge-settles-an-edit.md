# One merge settled an edit, since an open replace met its row again

Names: test3-core-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A nightly file waited in review while a merge repeated a patch's value. The review was approved `settle_hours` later, and the patch ended uncounted. The next nightly file brought the old value back.

## Cause

A replace keeps the row of a later merge, and has it meet the edits. That row counted as a second file that agrees.

## Fix

Such a row settles nothing by time, in `RebaseRule` and in the reference model. It already settled nothing as a new value.

## Test

`RepeatsBesideMergesTest.rowOfOneMergeSettlesNoEditThoughAnOpenReplaceMeetsItAgain`.
