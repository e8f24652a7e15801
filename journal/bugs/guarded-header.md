# A spreadsheet's export was refused for its own header

Names: guarded-header
State: open

## Who found it

An independent tester, which is a model. A model reproduced it.

## How it showed

A table with the column `Growth +/-` was exported for a spreadsheet. Saved as edits, the file got 409 `schema_mismatch`. Nothing was written.

## Cause

The export guards its header too, and only cells and keys are read without the apostrophes.

## Fix

None yet. `Intake` should map the header's names to the table's for `as_edits`.

## Cost

None.

## Test

`GuardedExportsTest.apostrophesInAnExportsHeaderNameTheSameColumns`, which is expected to fail.
