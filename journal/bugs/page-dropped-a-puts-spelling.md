# The page's Undo and Keep dropped the spelling of a put's key

Names: conn6-2
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

`McDonald` was put over a file's `mcdonald`. Undoing an edit of a column that was added later brought `mcdonald` back. Keep left the clash with a file's `MCDONALD`, and `on_clash=file` then took the cell. Keys with `cidr` went the same way.

## Cause

The listing leaves a put's key out of `columns`, and the page saved only those again. Undo also [took such a put for a patch](keep-left-a-puts-clash.md), so it cleared the row and ended the hold on its presence.

## Fix

Keep also saves the cells of a put's key that differ from the file's, and the Edits tab shows them. Undo never clears a put: it saves the old value, or puts a deleted row again.

## Cost

No request frees one cell of a put row. So after such an Undo, a cell of a column that was added since the put is held at its old value, where it had followed the file.

## Test

In `held.js`, "shows and keeps the spelling" and "still holds the put".
