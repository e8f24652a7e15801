# A report with more closing lines than rows is read as one column

Names: try12-3
State: open

## Who found it

An independent tester, which is a model, while it tried to break the fix of [core3-1](short-report-as-one-column.md).

## How it showed

A title, a blank line, a header with a tab and `End of report` made a table with the one column `Price list` and two rows. With one row in it, the file was refused with `skip_lines=2`.
Dry runs read other short reports so too: with a title of 12 rows and no blank row, a title of about 30 rows, or a header that starts with a number above stray lines.

## Cause

`Preamble` doubts a title only if the header starts with a name, stands just below a short title or a blank row, and at least half of the rows below it have its separator.

## Fix

None was tried, for lack of time. Any wider rule refuses more real lists of one column.

## Cost

None.

## Test

`CsvLayoutsTest.reportWithoutRowsIsInDoubtThoughALineClosesIt`, which is expected to fail.
