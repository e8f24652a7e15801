# In joined files, half of a header, a `sep=` line or a title became a row

Names: conn2-4, try4-1, joined-files-tops
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Files with a byte-order mark and a wrapped first heading, or with `sep=;` and two columns, were joined. The table got the rows `code"` and `sep=`.

## Cause

The repeated header was scanned from its mark, so its quote opened no cell. A later `sep=` line was not known as a shard's top.

## Fix

The header is scanned from behind the mark. In a file that began with a `sep=` line, a later one is in doubt, since it could be a row, and exports quote such a key. A second tester found that this missed capitals and padding, so both places now share one pattern.

A title with the table's width, as a spreadsheet saves it, also became a row when it came again. So did a header that `skip_lines=` and `columns=` had replaced. Such lines are now remembered, and go into the note of each cut part.
One that comes again is refused, and `report_lines=skip` leaves it out. The next file's title may differ, so in such a file a repeated header is refused too, with advice to send each file as a part.
A row of totals is [still a row](report-lines-that-look-like-rows.md).

## Cost

Such a file, or one that the command line sends in parts, with the unquoted row `sep=,` needs `report_lines=keep`. A report with a wide title that repeats only its header needs `report_lines=skip`.

## Test

Four in `CsvLayoutsTest`, which failed before the fix, among them `titleOfTheTablesWidthThatComesAgainIsNeverStoredUnasked`.
