# A spreadsheet's export was refused for its own header

Names: guarded-header, conn2-5
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A table with the column `Growth +/-` was exported for a spreadsheet. Saved as edits, the file got 409 `schema_mismatch`. Nothing was written.

## Cause

The export guards its header too, and only cells and keys were read without the apostrophes.

## Fix

For `as_edits`, `Intake` takes a name that is one of the table's columns with its guards for that column.

## Cost

One more read of the table's pointer for such an upload. If the column was renamed since the export, the file is still refused until its apostrophe is removed.

## Test

`GuardedExportsTest.apostrophesInAnExportsHeaderNameTheSameColumns`, which failed before the fix.
