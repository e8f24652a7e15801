# A report that looks just like a list is read as one

Names: report-like-a-list
State: fixed

## Who found it

The model that fixed [try12-3](empty-report-as-one-column.md), and the one that [narrowed that fix](lists-taken-for-reports.md).

## How it showed

These make a new table of one column, named after the title:

- A title of 32 rows or more, or of 22 or more with no blank row below it, above a table whose separator isn't a comma.
- A header such as `a;b` with no blank row above it and hardly a row below it, among single words. Also one with spaces around its separators, past row 11, or above more than two closing lines.
- A title above a list of words that has its own header.

An existing table refuses each, since the columns differ.

## Cause

The first 32 rows of each are also the top of a sound list of one column.

## Fix

Such a file is still read as a list, but it loses no line in silence: a line like its header or an underline is refused, and the command line and the page show the new table's one column.
See [the lines that look like a header](rows-that-look-like-a-header.md).

Doubting the first two forms was tried, and refused 212 of 825 sound lists that the last release took. The third is the very same text as a list with a blank line.

## Cost

None.

## Test

`CsvLayoutsTest.reportThatLooksLikeAListIsReadAsOneAndLosesNoLine`, which replaces two expected failures that wanted these files refused.
