# The apostrophes of a spreadsheet's export were stored, or real ones removed

Names: page-3, export-apostrophes-stored, r1-client-5
State: fixed

## Who found it

Models that used the page in Chromium, as a person would. Other models fixed it.

## How it showed

`+44 20 7946` came back as `'+44 20 7946`, in keys too, if the first such cell lay beyond 32 MiB, or the file was zipped or over 256 MiB. "Remove the apostrophes" turned an untouched `run with '-f' set` into `run with -f' set`, and saved that as an edit.

## Cause

The page searched only a plain file's start, and otherwise went by a preview's samples. And the export wrote `-f` and `'-f` alike, so no removal could be right.

## Fix

The export adds one more apostrophe where a cell has its own before a sign, so that removing one from each such place is exact, without parsing. The page streams the whole file, unzipping gzip, and asks before it sends one that has any.
If the browser can't unzip a file, the page says so and asks. The API still stores a replace as it is sent, as its manual says.

## Cost

The page reads each CSV file once more before it sends it, and asks one more question if it finds any. A cell such as `'=1` is now `''=1` in an export for a spreadsheet.
In an export that an earlier release made, such a cell still can't be told apart, so keep the apostrophes there or export again.

## Test

`InertCellsTest.addedApostrophesCanBeToldFromACellsOwn`, and in `exports.js` "finds an apostrophe at the end of a large file", "comes back zipped" and "removes only the apostrophes that the export added". All fail without the fix.
`MergesTest.apostrophesOfASpreadsheetsExportAreNoChanges` now takes two apostrophes off `''=kept`, and demands the same rows.
