# A merge's part is refused if its last cell ends with a backslash

Names: r2-vlast-4
State: open

## Who found it

An independent tester of the fixes, which is a model.

## How it showed

Java's `putPart` said that a whole stream stopped inside a line, though the upload had no escapes.

## Cause

The fix of r2-vsync-3. `Upload.guarded` doesn't know the upload's dialect, and assumes that it may escape.

## Fix

None was tried. That fix stays, since the bug that it ends stored half a cell.

## Cost

None.

## Test

None yet.
