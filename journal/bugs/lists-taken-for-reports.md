# Sound lists of one column were refused as reports

Names: try16-1
State: fixed

## Who found it

An independent tester, which is a model, while it tried to break the fix of [try12-3](empty-report-as-one-column.md). A model fixed it. No release had it.

## How it showed

A list of 5,002 accounts got 400 when two with a `|` stood on lines 31 and 32, and so did three messages with `timed out; retrying`. Their tables had just that column.
Of 825 generated lists that the last release took, 212 were refused.

## Cause

That fix judged a possible header by the one or two rows that were left of the sample, and took any short file with a space and a separator for a report. Nothing looked at the table.

## Fix

A file whose first line may be a title is read as a list, and its `Header` carries the doubt. That becomes the refusal unless the table has just that column. So how a file is read, and its digest,
don't depend on the table. `almanac upload` asks for the columns itself when it cuts such a file into parts.

For a new table, a title of over 10 rows needs 10 rows below its header, or the whole file in view. A header without rows or a blank row above it must have unpadded names and at most two closing lines.
The refusal names `skip_lines=N` and `skip_lines=0`.

## Cost

With their table there, all 918 generated lists pass, also the 93 that the last release refused. For a new table, 56 of the 825 are in doubt. In most, all values from some row on have the separator, as below a title.
A few more reports read as a list, until [a longer sample](report-like-a-list.md) told them apart.

## Test

`CsvLayoutsTest.fewValuesWithASeparatorPutNoListInDoubt` and `UploadTest.aListThatMayBeAReportIsInDoubtUnlessItsTableHasJustThatColumn`. The scripts of try16-1 and try12-3 pass.
