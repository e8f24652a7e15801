# A file that is saved as edits conflicted with an edit that has ended

Names: as-edits-against-an-ended-edit, try28-1, try28-2
State: fixed

## Who found it

A tester of the fix of try26-3. Testers and fixers are models.

## How it showed

The file got 409 though no edit was held. In try28-1 a restore or an overwriting upload had ended a later edit. The fixes of try24-2 and try26-3 caused that. In try28-2 an upload had taken the row out, and its key was then put and cleared. Nothing is lost.

## Cause

`LaterEdits` saw that an edit was held before an upload, and not whether it settled there or was overwritten. And an entry doesn't tell a clear that took a row out from one that found it gone from the file.

## Fix

An edit that has ended counts only while its cell still has its value, so how it ended doesn't matter. A put that has ended keeps its row from being removed only while the row has all its values. A key that had no edit at the base, and whose later edits were cleared, counts as never edited.

That left a deletion or a put that an overwriting file agreed with, which still counted as one that had settled. A later model fixed that too: a tenure notes up to which version its upload ended all edits.

## Cost

A read of the base's edits for such keys. One number in a base. A tenure that began before the upgrade lacks it, so there such an edit still conflicts.

## Test

`HandEditsTest.editThatItsSecondUploadOverwroteIsNoConflict`, `putAndDeletionThatAnUploadOverwroteAreNoConflict`, `norAreThoseThatAnOverwritingUploadAgreedWith` and `rowThatAnUploadTookOutComesBackThoughItsKeyWasCleared`.
