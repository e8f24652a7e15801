# After a salvage, a copy missed nearly every row and called itself current

Names: leads-2
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

The secret had been rotated, a table's snapshot was lost, and an upload overwrote the table while one holder was paused. That holder then missed 992 of 1,000 rows.

## Cause

A new view took its key hash from the last view. A salvage starts the table under a seed from the present secret, and the paused copy never saw the drop in between.

## Fix

Every view takes its hash from its own snapshot.

## Cost

One small object for each view. A copy that is affected now heals when its node restarts, as an upgrade makes it.

## Tests

`FormerTablesTest.copyFindsEveryRowOfATableThatWasSalvagedUnderAnotherSeed`, which failed before the fix.
