# A replace emptied a column whose removal was undone while it was open

Names: review-empties-a-column
State: fixed

## Who found it

A tester of columns before 0.4.0 saw it with a review, and a tester of 0.4.0 without one. Both are models, and another model fixed it.

## How it showed

A file was sent while a column was removed. The removal was undone, and the file was then committed or approved. It got 200, and the column was empty.

## Cause

An open upload may lack the columns that came or went since its opening. That didn't tell a new, empty column from one that came back with its cells.

## Fix

A replace or an approval that lacks such a column gets 409 `conflict`, with or without `allow_schema_change`. A merge carries the cells on, as before.

## Cost

The file must be sent again, with the column.

## Test

`MergeOmissionsTest.replaceEmptiesNoColumnThatCameBackWhileItWasOpen`. The simulation and `ColumnHistoriesTest` demand the refusal.
