# A listing that was far into the edited rows got 410 after a purge

Names: try4-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A listing had passed over a hundred pages of edited rows when a purge landed. Its next pages ended in 410, though the order of the rows was the same.

## Cause

A page that had skipped for long asked `Scans.page` for no rows. That tested its limit before it passed over the hashes below the cursor, so the cursor went back.

## Fix

It passes over those first.

## Cost

None.

## Test

`ListingsAcrossPurgesTest.listingThatIsFarIntoTheEditedRowsGoesOn`, which failed before the fix.
