# `almanac sync` loads a half-deleted export that an earlier process saw whole and unchanged

Names: r1-vsync-1
State: open

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

An export had the bytes of the one before, and `sync --once` called it unchanged. The next job died after deleting the last of four files. The next `sync --once` committed the other three, and exited with 0. The fix of sync-resends-the-same-bytes brought this: 0.3.0-preview doesn't have it.

## Cause

Only a commit stores a marker in the table's tag. `Feed.recognises` keeps the marker of an unchanged export in memory alone, so a new process takes that marker for a new one.

## Fix

None was tried, for lack of time. The tag has one digest for all files, so it can't tell that these are some of the last export's. A fix needs a digest for each file, or a way to store a marker without a version. The earlier fix stays, since its bug overwrote undos and merges in plain use, while this one takes a job that stalls or dies before it deletes `_SUCCESS`.

## Test

`SyncWritersTest.exportThatWasSeenWholeWithTheSameBytesIsNotLoadedHalfDeleted` is expected to fail.
