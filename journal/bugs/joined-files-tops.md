# In joined files, half of a header or a `sep=` line became a row

Names: conn2-4, try4-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Files with a byte-order mark and a wrapped first heading, or with `sep=;` and two columns, were joined. The table got the rows `code"` and `sep=`.

## Cause

The repeated header was scanned from its mark, so its quote opened no cell. A later `sep=` line was not known as a shard's top.

## Fix

The header is scanned from behind the mark. In a file that began with a `sep=` line, a later one is in doubt, since it could be a row, and exports quote such a key. A second tester found that this missed capitals and padding, so both places now share one pattern.
A title that has the table's width and comes again is still a row: nothing sets it apart.

## Cost

Such a file, or one that the command line sends in parts, with the unquoted row `sep=,` needs `report_lines=keep`.

## Test

Two in `CsvLayoutsTest`, which failed before the fix.
