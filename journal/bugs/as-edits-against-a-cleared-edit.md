# A file that was saved as edits conflicted with a cleared edit

Names: try26-3
State: fixed

## Who found it

A tester of the fix of try24-2, which caused it. No release had it. The tester and the fixer are models.

## How it showed

An edit, an upload, a clear and another upload came after the base. A file that changed that place got 409.

## Cause

`LaterEdits` added up what was held just after each upload, and no clear took it out.

## Fix

It reads the versions just before the uploads, where a clear still shows, and a newer put, deletion or clear ends what came before.

## Cost

It brought [another needless conflict](as-edits-against-an-ended-edit.md).

## Test

`HandEditsTest.editsThatWereClearedBetweenOrAfterLaterUploadsAreNoConflict` failed before the fix. The random simulation allows any conflict after an upload, so it can't show this.
