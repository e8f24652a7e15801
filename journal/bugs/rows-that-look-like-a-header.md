# Rows that look like a header, a repeated header or an underline are left out

Names: rows-that-look-like-a-header, files-known-15
State: open. No fix is known

## Who found it

The project's own records. An independent tester, which is a model, reproduced it.

## How it showed

A list of plain words without a header loses its first. A row that equals the header, or dashes just below it, are skipped. Padding that begins after row 32 is stored as written.

## Cause

The same bytes are an ordinary file with a header, joined shards, or a database's report.

## Fix

No reader can tell them apart, so nothing is left out in silence. An upload's reply has `skipped_lines`, with each line's number and reason, and the command line and the page show them with a new table's columns.
In a file of one column, where such a line is most likely a row, the file is refused, naming `report_lines`.

A first line of plain words is still the header. That, and the rows that wider files lose, is why the bug is open: `alice`, `bob` is byte for byte the export of a table whose column is `alice`,
and refusing the others would refuse the joined shards and reports that the manual accepts. Late padding is stored as written, as promised. `columns=`, `report_lines=keep` and `trim=true` settle them.

## Cost

A report of one column needs `report_lines=skip`.

## Test

`LeftOutLinesTest.everySkippedLineIsTold`, `RealFilesTest.everyWayInTellsTheSkippedLines` and `UploadTest.skippedLinesHaveTheFilesOwnNumbersHoweverItIsSent`.
`CsvLayoutsTest.fileOfThreeRowsKeepsThemAll` shows the bug, as an expected failure.
