# `almanac sync` loads a half-deleted export that an earlier process saw whole and unchanged

Names: r1-vsync-1
State: fixed

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

An export had the bytes of the one before, and `sync --once` called it unchanged. The next job died after deleting the last of four files. The next `sync --once` committed the other three, and exited with 0. The fix of sync-resends-the-same-bytes brought this: 0.3.0-preview doesn't have it.

## Cause

Only a commit stores a marker in the table's tag. `Feed.recognises` keeps the marker of an unchanged export in memory alone, so a new process takes that marker for a new one.

## Fix

A model fixed it. The table now keeps a `sync_note` beside its tag, which `PUT T/sync-note` replaces without a version. Each pass notes a new marker with its number of files before it does anything else. So the note also covers an export that was refused, or whose pass was killed.

A digest for each file would have needed no new route. But it would refuse a sound export that drops one file and keeps the others, and it says nothing of an export that was never committed.

## Cost

One more route, and one more optional field of a base. A new export takes up to two small writes, and a touched file one. The cluster must be upgraded before its sync.
A job that writes its marker and only then deletes the last export's files may be seen in between. It then waits for the next marker, also after a restart.

## Test

`SyncWritersTest.exportThatWasSeenWholeWithTheSameBytesIsNotLoadedHalfDeleted`, `exportThatAnEarlierProcessRefusedIsNotLoadedOnceItsBadFileIsDeleted` and `exportThatIsMeantToHaveOnlySomeOfTheLastOnesFilesIsLoaded`. `SyncTest.noteChangesOnlyFromWhatWasReadAndOutlastsOtherWrites` holds the route. The first two failed when no pass wrote the note. The others guard against a fix that goes too far, and were not run without it.
