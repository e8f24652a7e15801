# A row of totals is stored, and a title just above a list's header names its column

Names: report-lines-that-look-like-rows
State: open. No fix is known

## Who found it

The project's own records, as the remainder of two other bugs. A model checked it.

## How it showed

`Total,3` at a report's end becomes a row. `Staff`, `name`, `alice`, `bob` makes a table whose column is `Staff`. So does a title of over 100 rows.

## Cause

The same bytes are a sound table with the key `Total`, and a sound list with the entry `name`. The manual accepts both.

## Fix

None is known that doesn't refuse such files. `skip_lines=` settles a title, and a row of totals must be taken out of the file.

## Cost

None.

## Test

`CsvLayoutsTest.reportOfTwoRowsHasNoOthers`, an expected failure.
