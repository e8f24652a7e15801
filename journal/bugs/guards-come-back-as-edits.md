# A spreadsheet's export stored its apostrophes when it came back

Names: web-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After one name was changed in the page's default export, "Save as edits" changed five rows, and stored `'+44 20 7946 0001`, `'@bob` and `'-` as edits.

## Cause

The export puts an apostrophe before whatever a spreadsheet would run, and the comparison with the exported version took those for the user's changes. A key with one became a deletion and a new row.

## Fix

The comparison for `as_edits` takes a cell as unchanged if it is the exported value with some or all of the apostrophes that the export adds. A key that has them is paired with the row that it stands for (`GuardedRows`).
This is done on the server and before rows are counted, so it holds for every client, and guarded cells don't use up the limit of changed rows.

A later tester, also a model, saw keys of several columns stored with apostrophes all the same. A key was paired only if it had all of its guards and no look-alike of its own. Now any of them may be missing, for up to four in a cell and 64 spellings of a key.

## Cost

`as_edits` can't add just that apostrophe to a cell; a patch can. A cell that the user changed keeps an apostrophe that they left in it, and a plain replace stores the file as it is. That goes for a new row too, and so for a row whose key was changed: nothing says that the export was one for a spreadsheet.

## Test

`MergesTest.apostrophesOfASpreadsheetsExportAreNoChanges` and `apostrophesInAKeyOfSeveralColumnsNameTheSameRow`, `GuardedExportsTest.keyThatComesBackWithSomeOfItsApostrophesNamesTheSameRow`, and the browser test "saves only the changed cell of a spreadsheet's export".
