# A pipe takes the base of another program's pipe that was cut off

Names: r1-vsync-5
State: fixed

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

A pipe was cut off, a row was merged, and another program piped a newer file. The command exited with 0, and the older merge stayed on top of the file. The fix of cut-pipe-rerun-erases-a-merge brought this: 0.3.0-preview has that worse fault instead.

## Cause

`Bookmark.enterPipe` matches runs by their origin, and a bare pipe has none. So a new job looks like the rerun.

## Fix

A model fixed it as far as the bytes tell. A bare pipe's record notes a fingerprint of what it has brought so far. The next pipe fixes a base of its own, and is copied to a file. It takes the first one's base only if it begins with those bytes. For the remainder see pipes-that-begin-alike.

## Cost

A bare pipe saves its record whenever it has grown by a third, about 40 times for 8 GB. While the record of a cut pipe lasts, bare pipes with its options need room for a temporary file.

## Test

`RerunTest.anotherProgramsPipeDoesNotTakeTheBaseOfOneThatWasCutOff` and `aBarePipeThatWasCutOffKeepsItsBaseThoughAnotherComesBetween`. The first failed with the fix taken out, and the second when no pipe took another's base.
