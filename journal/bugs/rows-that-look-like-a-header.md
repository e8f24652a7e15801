# Rows that look like a header, a repeated header or an underline are left out

Names: files-known-15
State: open

## Who found it

The project's own records. An independent tester, which is a model, reproduced it.

## How it showed

A list of plain words without a header loses its first. A row that equals the header, or dashes just below it, are skipped. Padding that begins after row 32 is stored as written.

## Cause

The same bytes are an ordinary file with a header, joined shards, or a database's report.

## Fix

None. The argument holds: no reader can tell them apart, and refusing would refuse every file of one column, and the shards and reports that the docs accept. `columns=`, `report_lines=keep` and `trim=true` settle each.

## Cost

None.

## Test

`CsvLayoutsTest.fileOfThreeRowsKeepsThemAll`, expected to fail.
