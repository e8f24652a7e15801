# A report that looked like a list was read as one

Names: report-like-a-list
State: fixed

## Who found it

The model that fixed [try12-3](empty-report-as-one-column.md), and the one that [narrowed that fix](lists-taken-for-reports.md). Another model fixed it.

## How it showed

These made a new table of one column, named after the title:

- A title of 22 rows or more, above a table whose separator isn't a comma.
- A header such as `a;b` or `a | b` just below a title, with no rows.
- A title and a blank line above a list of words that has its own header.

## Cause

The first 32 rows of each are also the top of a sound list. The expected failures were once replaced by a test of that reading, and the bug called fixed.

## Fix

A file that starts with over ten single cells is judged by 132 rows, so a title of up to 100 has enough rows below it to tell it from a list with a few separators. The other two forms are in doubt, and are refused with `skip_lines=`, unless the table has just that column.
What no reader can tell is [still open](report-lines-that-look-like-rows.md).

## Cost

A new table needs `skip_lines=0` for a list of words with a blank line below its header, and for one whose values have a separator from some row among the first 100 on.

## Test

`CsvLayoutsTest.titleOfAReportThatLooksLikeAListIsInDoubt` and `reportIsInDoubtHoweverFewOfItsLinesAreRows`, which fail without the fix. The title of 30 rows is back, and the short list passes without `skip_lines=0` again.
