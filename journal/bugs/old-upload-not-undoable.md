# A file from 0.2.0 can be undone for only a day

Names: old-upload-not-undoable
State: open

## Who found it

The model that tested the upgrade from 0.2.0, by reading. Another model looked at it again.

## How it showed

The last upload before the upgrade doesn't show as `undoable`, and can be undone by its id only while the history has it. A file that 0.2.0 saved as edits names no upload.

## Cause

Release 0.2.0 kept no version beyond the history, and its base doesn't name the upload.

## Fix

None was built. The week needs a pass over all tables in the first day after the upgrade, which writes the earlier version's edits anew, since their runs may have been merged away. What a commit of 0.2.0 never recorded can't be found.

## Cost

None.

## Test

`FrozenFormatsTest.fileFromBeforeTenuresIsKeptUndoable` is expected to fail.
