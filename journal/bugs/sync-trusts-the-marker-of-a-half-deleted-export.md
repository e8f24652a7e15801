# `almanac sync` loads what a dead job has left of an export, if the marker is still there

Names: connect-2, sync-first-load-of-a-half-deleted-prefix
State: open

## Who found it

An independent tester, which is a model. A model narrowed it.

## How it showed

An export ended between two passes. The next deleted one of its four files, and left `_SUCCESS`. The next pass committed the other three.

## Cause

Nothing ties a marker to its files. The listing is the very one that a smaller export would give.

## Fix

These cases no longer load: a deletion that goes on during the watch of 5 s, or of 30 s if there are fewer files than last time; a marker that this process has seen beside more files; and numbered files that have lost their first part, which is what a deletion in the order of the names leaves. The script connect-2 is of the last kind, and is right.

What stays open is a deletion that stops for longer than the watch, before the marker, in an export that this process never saw whole. It takes a first load, files without numbers, or a deletion that spares the first part. An export with unchanged bytes that only an earlier process saw whole is such a one: see r1-vsync-1.

| Way | Why not |
|---|---|
| Refuse any export with fewer files | Sound exports vary, and a first load has nothing to compare with |
| Refuse gaps in the numbers | Spark writes no file for an empty partition, except the first |
| Watch for longer | A dead job never goes on |

## Cost

An export that is meant to lose its part 0 or 1 waits until `quiet_seconds` is set.

## Test

`SyncWritersTest.exportWhoseDeletionDiedAfterItsLastPartIsNotLoaded` is expected to fail. The tests before it hold what was narrowed.
