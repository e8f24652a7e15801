# `almanac sync` loads what a dead job has left of an export, if the marker is still there

Names: sync-trusts-the-marker-of-a-half-deleted-export, connect-2, sync-first-load-of-a-half-deleted-prefix
State: open for a source without a manifest

## Who found it

An independent tester, which is a model. A model narrowed it.

## How it showed

An export ended between two passes. The next deleted one of its four files, and left `_SUCCESS`. The next pass committed the other three.

## Cause

Nothing ties a marker to its files. The listing is the very one that a smaller export would give.

## Fix

For 0.4.0 a model added manifests, which list the files and may give their sizes: see [the page on folders](../folders.md). Without one, the promises assume that a job deletes `_SUCCESS` first.

The rest of this section, and the cost, are as of 0.3.0.

These cases no longer load:

- A deletion that goes on during the watch of 5 s, or of 30 s if there are fewer files than last time.
- A marker that any pass of any process has seen beside more files (r1-vsync-1). Until there is a table, only the process itself remembers that.
- A marker whose JSON lists a file that is gone, and names such as `00001-of-00004` that count more files than there are.
- Numbered files that have lost their first part, which is what a deletion in the order of the names leaves. The script connect-2 is of this kind, and is right.

What stays open takes all of these: no pass listed the prefix between the marker's writing and the deletion; neither the marker nor the names tell of the missing file; and the deletion stops for longer than the watch, before the marker.

No fix can tell that case. Job A writes parts 0 to 2 and an empty marker. Job B writes the same, and part 3, which its next run deletes before it dies. S3 keeps no trace of a deleted object in a bucket without versions, so both give the same listing, tags, times and bytes. A model ran both on SeaweedFS, where even the list of versions had the same keys for both. The manual promises to load A.

| Way | Why not |
|---|---|
| Refuse any export with fewer files, or with fewer files and rows | It refuses A for good, and a first load has nothing to compare with. A table's `max_removed_percent` does this for those who want it |
| Refuse gaps in the numbers | Spark writes no file for an empty partition, except the first. And job B leaves no gap |
| Ask for the bucket's delete markers | Only a bucket with versions has them. There they tell B from A, but not from a job that deletes a surplus part after its marker, which makes the same requests as B. That export loads now unless a pass saw the part, and would wait for good, as in r2-client-8 |
| Look for a checksum file such as `.part-3.csv.crc` without its part | Neither job writes any, and a job that overwrites a larger export may leave old ones |
| Watch for longer | A dead job never goes on |

## Cost

An export that is meant to lose its part 0 or 1 waits until `quiet_seconds` is set. A marker that isn't empty is read.

## Test

`SyncWritersTest.exportWithAManifestIsNotLoadedHalfDeletedThoughNoPassSawIt`. `exportWhoseDeletionDiedAfterItsLastPartIsNotLoaded` is job B, and is expected to fail. `exportThatIsMeantToHaveOnlySomeOfTheLastOnesFilesIsLoaded` is job A.
