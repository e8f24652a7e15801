# A merge emptied cells that it never had, to fit its row into 1 MiB

Names: java4-2, try-merges-3
State: fixed

## Who found it

An independent tester of 0.4.0, which is a model. Another model fixed it.

## How it showed

A merge with a 600 KB row was open while two columns were added and a file filled them, one with 600 KB. The commit got 200, and both cells were empty.

## Cause

`MergeBuilder.valueOf` dropped all carried cells from a row that was too large. That was meant for removed columns.

## Fix

No cell gives way. If the row is too large, the merge gets 409 `conflict`, which names the key.

The first fix still emptied the cells of removed columns. A second tester, also a model, showed that the undo of the removal then brought the column back without them.

## Cost

Such a merge must be sent again, with all columns. If the cells are in a removed column, it must wait for the next file or purge, as an edit must.

## Test

`MergeOmissionsTest.mergeEmptiesNoCellToFitItsRow`. The models have no rows of that size.
