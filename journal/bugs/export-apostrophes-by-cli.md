# The command stored the apostrophes of the page's export

Names: export-apostrophes-by-cli
State: open for the API, and for an unmarked export whose first apostrophe comes after 1 MiB

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

`+44 20` came back as `'+44 20`.

## Cause

Only the page looked for them.

## Fix

`almanac upload` refuses such a file, naming `--keep-apostrophes`. It searches a whole file that has the page's byte-order mark, and the first MiB of another. It now does so for each of several files and for any pipe, compressed or not.

The server's reader could search every file whole. But `'+44 20` may be a true value, so the API would need an option to accept it, and would refuse files that it takes today. That was not built.

## Cost

A file with that mark is read once more, and such a pipe is spooled. Any other pipe's first 2 MiB are read before its first part is cut.

## Test

`UploadTest.apostrophesOfAnExportForASpreadsheetAreStoredOnlyIfThatIsAskedFor`. `GuardedExportsTest.exportForASpreadsheetThatReplacesItsTableStoresNoApostrophes` is expected to fail.
