# A file from 0.2.0 could be undone for only a day

Names: old-upload-not-undoable
State: fixed

## Who found it

The model that tested the upgrade from 0.2.0, by reading. Another model fixed it.

## How it showed

The last upload before the upgrade didn't show as `undoable`, and could be undone by its id only while the history had it.

## Cause

Release 0.2.0 kept no version beyond the history, and its base doesn't name the upload.

## Fix

`GET T` finds that upload in the history. The cleaner, which reads every table anyway, has its builder copy the earlier version's edits, and the committer lists that version as kept.

An upload that had left the history before the upgrade can't be brought back. A file that 0.2.0 saved as edits names no upload in the history, since its commit never recorded one.

## Cost

After the upgrade, one swap and one copy of the edits for each table that got a file in the day before. Its earlier file then takes room for a week.

## Test

`FrozenFormatsTest.fileFromBeforeTenuresIsKeptUndoable` was an expected failure.
