# An export of one column was refused when it came back

Names: files-10
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Its last cell ended with a line like `Completion time: ...`, or was a long `3 rows in set (...)`.

## Cause

The check of the file's last line took a closing quote for part of the time, and lacked the limit on length by which the export decides what to quote.

## Fix

Both use one test, whose time holds no quote.

## Cost

None.

## Test

`CsvLayoutsTest.exportComesBackUnchanged`, three of whose cases failed before the fix.
