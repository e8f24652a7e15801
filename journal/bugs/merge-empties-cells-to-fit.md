# A merge emptied cells that it never had, to fit its row into 1 MiB

Names: java4-2
State: fixed

## Who found it

An independent tester of 0.4.0, which is a model. Another model fixed it.

## How it showed

A merge with a 600 KB row was open while two columns were added and a file filled them, one with 600 KB. The commit got 200, and both cells were empty.

## Cause

`MergeBuilder.valueOf` dropped all carried cells from a row that was too large. That was meant for removed columns.

## Fix

Only the cells of removed columns give way. If the row is still too large, the merge gets 409 `conflict`, which names the key.

## Cost

Such a merge must be sent again, with all columns.

## Test

`MergeOmissionsTest.mergeEmptiesNoShownCellToFitItsRow`. The models have no rows of that size.
