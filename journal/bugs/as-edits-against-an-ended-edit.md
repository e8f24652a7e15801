# A file that is saved as edits can conflict with an edit that has ended

Names: try28-1, try28-2
State: open

## Who found it

A tester of the fix of try26-3. Testers and fixers are models.

## How it showed

The file got 409 though no edit was held. In try28-1 a restore or an overwriting upload had ended a later edit. The fixes of try24-2 and try26-3 caused that. In try28-2 an upload had taken the row out, and its key was then put and cleared. Nothing is lost.

## Cause

`LaterEdits` sees that an edit was held before an upload, and not whether it settled there or was overwritten. And an entry doesn't tell a clear that took a row out from one that found it gone from the file.

## Fix

In part. An edit now counts as settled only if it is older than the upload before, which mends the cases of try28-1's script. One that its second upload overwrote still conflicts. Telling those apart needs that upload's rule and file, and try28-2 needs the base's file. Neither was built: a needless 409 is safer than a missed one.

## Cost

None.

## Test

`HandEditsTest.editThatItsFirstUploadOverwroteIsNoConflict` failed before the fix. `editThatItsSecondUploadOverwroteIsNoConflict` and `rowThatAnUploadTookOutComesBackThoughItsKeyWasCleared` are expected to fail.
