# A later merge's row met the edits again, on a replace's terms

Names: test3-core-1, test3-core-6, test3-core-7
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A nightly file waited in review while a merge repeated a patch's value. The review was approved `settle_hours` later, and the patch ended uncounted. The next nightly file brought the old value back.
A file with a declared base ended the edits that it repeated, if a feed had merged their keys since. And a merge's clash refused an open replace with `on_clash=refuse`, or ended the edit with `on_clash=file`.

## Cause

A replace keeps the row of a later merge, and had it meet the edits as its own. So one row was its own second agreement, and got options that its merge had never given.

## Fix

Those edits have met the merge already, and stay as they are, as they do beside an earlier merge. `overwrite_edits` still ends them. A declared base compares them with the row that was sent, which the report of merged rows has.
The reference model has the same rule, for the simulation and the checker. The first fix only kept such a row from settling by time, which left the other two cases.

## Cost

A replace's `clashes` no longer counts a clash that only a later merge has.

## Test

In `RepeatsBesideMergesTest`, `rowOfOneMergeSettlesNoEditThoughAnOpenReplaceMeetsItAgain`, `fileWithABaseEndsOnlyTheEditsThatItContradictsWhateverWasMergedSince` and `clashOfAMergeIsNotDecidedAgainByAnOpenReplace` failed without the fix.
