# An upload that began before its table existed changed the columns' spelling

Names: leads-known38
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

An upload in one request began, and `PUT T` then made the table with `id, Price, Name`. The upload committed, and the columns became `id, name, price`. The project's own records knew of it before.

## Cause

The rows had been read into the file's own columns, and the commit compared only the shape, which ignores order and letter case.

## Fix

If the table was made after an upload's base, and would have read the file into other columns, the upload gets 503 and writes nothing. Its retry under the same key reads the file into the table's columns.
Reordering the saved rows in place was not tried: the race is rare, and a retry is surely right.

## Cost

In that race the file is sent twice.

## Test

`EarlyUploadsTest.tableKeepsTheSpellingAndOrderOfItsColumns`, which failed before the fix.
