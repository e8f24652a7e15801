# A short report with a title was read as one column

Names: core3-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A title, a blank line, a header with tabs, at most 8 rows and `(8 rows affected)` became one column that was named after the title. So did a title above a header without rows, and one of 11 rows.

## Cause

A header below a title counted only if each of the next rows had its separator, the count of rows too. Otherwise the title was neither skipped nor in doubt.

## Fix

Counts of rows are left out of that judgement. A row that starts with a name, just below a title or a blank row, is in doubt if at least half of the rows below it have its separator.

## Cost

A single column whose unquoted values look like that needs `skip_lines=0` or `delimiter=`.

## Test

Two in `CsvLayoutsTest`, which failed before the fix: `shortReportLosesItsTitleAndItsCountAsALongOneDoes` and `tableBelowATitleIsNeverReadAsOneColumn`. The tester's script passes.
