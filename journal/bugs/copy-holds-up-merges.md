# One copy that couldn't fetch files stalled a hot table's edits

Names: record-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one serving node cut off from the store, a table that took 1 MB of edits a second stalled for 2 to 5 s, several times a minute.

## Cause

Each merge waited up to 10 s for that copy to fetch its result. Meanwhile the table passed 48 runs, and edits waited.

## Fix

A merge waits 0.3 s, and a second more for each 20 MB. A fixed half second was not used, since sound copies would then lag after every large merge.

## Cost

A copy that is slower than that stays at its old version, labelled, until it has the run. Uploads, folds and purges still wait up to 10 s for such a copy, but no edit waits for them.

## Test

`CutLinksTest.copyThatCannotFetchMergedRunsHoldsUpNoEdit`, which failed before the fix.
