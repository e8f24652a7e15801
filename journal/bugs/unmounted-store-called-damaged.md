# A store volume that was away for seconds counted as damage

Names: try14-2
State: fixed

## Who found it

An independent tester, which is a model, in a fix of the same day. A model fixed it.

## How it showed

The only store node's volume was unmounted for 9 s. A drop and an overwrite in that time gave up their tables' outcomes, so one retry got 404 and another was saved twice.

## Cause

A file that isn't there counted as the disk's answer at once. [The earlier fix](drop-during-read-errors.md) covered only read errors.

## Fix

A file is gone only if its folder is there without it. Otherwise the read gets 503, for as long as that lasts.

## Cost

If someone deletes the whole of `large/` under the only store node, its tables get 503 until the node restarts.

## Test

`ReadErrorsTest.mountThatIsAwayProvesNoLoss`, which fails without the fix.
