# An unchanged export for a spreadsheet deleted a row that equals its header

Names: conn3-5
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A table had the columns `id` and `+phone`, and a row with just these values. Its export, saved as edits, deleted that row. With one column, the file was refused.

## Cause

An export quotes a row that equals the header. It compared cells that had their apostrophes with names that hadn't, so the row was left bare, and was read as a repeated header.

## Fix

The rows are compared with the header as it is written.

## Cost

None. An export that was made before still has the bare row.

## Test

`GuardedExportsTest.rowThatEqualsTheGuardedHeaderComesBack`, which failed before.
