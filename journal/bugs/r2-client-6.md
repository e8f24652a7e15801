# After the upgrade, sync committed a bucket's same bytes again, over an undo

Names: r2-client-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The new sync called the source unchanged. Once the job had written the same bytes again, it committed them.

## Cause

A tag of 0.3.0-preview has no digest for a bucket, and no pass read the unchanged objects.

## Fix

The first pass that finds them unchanged reads them, and keeps their digest in the table's note (r1-vsync-1). If they were written again before any such pass, nothing tells what they held, and they are sent once.

## Cost

Each such source is read once. Stop a sync of 0.3.0-preview before the new one starts: it can't read the new tags, and its passes fail until those sources change (old-sync-beside-the-new.md).

## Test

`SyncWritersTest.tagsOfTheLastReleaseStillMatch`. It failed with the fix taken out.
