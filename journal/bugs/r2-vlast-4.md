# A merge's part was refused if its last cell ended with a backslash

Names: r2-vlast-4
State: fixed

## Who found it

An independent tester of the fixes, which is a model.

## How it showed

Java's `putPart` said that a whole stream stopped inside a line, though the upload had no escapes.

## Cause

The fix of r2-vsync-3. `Upload.guarded` didn't know the upload's dialect, and assumed that it may escape.

## Fix

Another model added `escapes` to an upload's status, and the client goes by that. So a handle that was made from an id is right too.

## Cost

None.

## Test

`ClientOnClusterTest.streamWhoseLastCellEndsWithABackslashIsAWholePartOfAMergeWithoutEscapes`. The test before it demands the refusal where the upload has escapes. The first failed with the fix taken out.
