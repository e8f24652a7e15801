# A pipe takes the base of another program's pipe that was cut off

Names: r1-vsync-5
State: open

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

A pipe was cut off, a row was merged, and another program piped a newer file. The command exited with 0, and the older merge stayed on top of the file. The fix of cut-pipe-rerun-erases-a-merge brought this: 0.3.0-preview has that worse fault instead.

## Cause

`Bookmark.enterPipe` matches runs by their origin, and a bare pipe has none. So a new job looks like the rerun.

## Fix

None was tried, for lack of time. The run says whose base it takes, and `--restart` takes a new one.

## Test

`RerunTest.anotherProgramsPipeDoesNotTakeTheBaseOfOneThatWasCutOff` is expected to fail.
