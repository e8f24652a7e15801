# A report with more closing lines than rows is read as one column

Names: try12-3
State: fixed

## Who found it

An independent tester, which is a model, while it tried to break the fix of [core3-1](short-report-as-one-column.md). A model fixed it.

## How it showed

A title, a blank line, a header with a tab and `End of report` made a table with the one column `Price list` and two rows. With one row in it, the file was refused with `skip_lines=2`.
Dry runs read other short reports so too: with a title of 12 rows and no blank row, a title of about 30 rows, or a header that starts with a number above stray lines.

## Cause

`Preamble` doubted a title only if the header started with a name, stood just below a short title or a blank row, and at least half of the rows below it had its separator.

## Fix

The title may have any length within the 32 rows that are judged, and the header may start with a number or a date. Where no rows vouch for a header, it is in doubt if the file has under
32 rows, and it has a tab or is all names, below a blank row or among lines with spaces. The refusal names `skip_lines=` and `delimiter=`.

That refused too many lists, and [was narrowed](lists-taken-for-reports.md). [Some reports](report-like-a-list.md) still read as a list.

## Cost

A short list for a new table needs `skip_lines=0` if a value such as `b;c` follows a blank line, or is near both ends and has a tab or stands among values with spaces.
A test that read such a list unasked now passes `skip_lines=0`.

## Test

`CsvLayoutsTest.reportIsInDoubtHoweverFewOfItsLinesAreRows`, which failed before the fix, and `listWhoseValuesHoldASeparatorNowAndThenIsOneColumn`. The tester's script passes.
A first version doubted a tab in a long list too, which `variants` showed to refuse ordinary files.
