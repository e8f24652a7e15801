# Sync loads a mixed export whose marker was copied first

Names: r4-client-3
State: open until the late part arrives, since a whole export gives the same listing

## Who found it

An independent tester, which is a model. Another model narrowed it.

## How it showed

`rclone copy` sent `_SUCCESS` and the small parts of a folder in one second, while a large part took over 5 s. Sync committed the new small parts with the old large one, or without it. The table stayed so until the next export.

## Cause

Sync asked for open multipart uploads only if there was no new marker.

## Fix

Once a part arrives after a marker that was loaded, each pass now fails and says that the table may be partial, until there is a new marker. It used to wait, as for an export that had just begun. A job that overwrites its parts without deleting the marker gets that failure too, while it runs.

For 0.4.0 a model added manifests, which list the files and may give their sizes: see [the page on folders](../folders.md). Without one, the promises assume that a job writes `_SUCCESS` last.

The rest of this section, and the cost, are as of 0.3.0.

It now asks beside a marker too. An upload under a new name that began over 5 s before the marker is taken for a failed task's, so that it holds up no whole export.

The bug stays open if the late part shows no such upload: it goes in one PUT or has not begun, its upload has a new name and began that early, or the keys or the server can't list uploads.
The bucket then shows just what a whole export would. Nor can sync mend the table when the part arrives, since a file that follows its marker is also how the next export begins.

A model weighed one more rule, and didn't build it: to wait while any part is older than the last export's marker. A tool that skips unchanged files leaves just such a whole export, which would then never load. The rule also misses a late part that has no forerunner.

## Cost

One more request for a changed prefix. A dead writer's upload can hold up a marked export until it is aborted or a day old. For a server that doesn't say when an upload began, see [r4-vsync-4](r4-vsync-4.md).

## Test

`SyncWritersTest.partThatFollowsAMarkerThatWasLoadedFailsEachPassUntilANewMarker`, which failed before the change, and `manifestThatIsCopiedFirstWaitsForAFileThatComesInOneRequest`. `markerThatIsCopiedBeforeAFileThatComesInOneRequestLoadsNoMixedTable` is expected to fail.
