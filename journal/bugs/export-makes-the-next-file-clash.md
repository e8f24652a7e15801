# With `on_clash=file`, an export made the unchanged nightly file end every edit

Names: test3-core-3
State: open. The reported case is fixed, and exports that the table doesn't recognise are left

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A price was patched, and a colleague uploaded an unchanged export. The next nightly file had nothing new, but clashed, which ended the patch.

## Cause

A recognised export began an agreement, though of no sender. A file that goes back to the value from before an agreement clashes.

## Fix

A recognised export leaves an edit that it repeats as it is, as a file with a declared base does. The next file is compared with the one before the export.
An export that the table doesn't recognise is a file like any other, and still has this effect. To spare those, a file that goes back to the old value would have to stand unless its own sender had agreed. That changes the rule for all files, and was not tried.

## Cost

Such an export writes a note for each edit, and no longer ends a clash.

## Test

`ExportsTest.unchangedFileEndsNoEditAfterOne`. `norAfterAnotherSendersExportThatIsNotRecognised` shows what is left, and is expected to fail. The simulation sends no recognised exports, so the reference model doesn't have this rule.
