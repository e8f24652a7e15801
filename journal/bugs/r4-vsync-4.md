# On SeaweedFS, a dead multipart upload holds up every later export

Names: r4-vsync-4
State: open for a first load under `--once` that has neither a marker nor a manifest. The rest is fixed

## Who found it

An independent tester, which is a model. Another model narrowed it.

## How it showed

A writer died in a multipart upload under a prefix. Every later export waited until someone aborted that upload, though it had a new `_SUCCESS` and had written that very key again.

## Cause

SeaweedFS 4.18 lists uploads without `Initiated`, and sync counted each such upload as live. The change for [r4-client-3](r4-client-3.md) made it ask beside a marker too.

## Fix

For 0.4.0 a model put the first sighting into the table's note, so each run of `--once` waits no longer than a running sync does: until the next export, or for a day. While there is no table, a marker outweighs an upload that shows no time. With a manifest, only uploads of listed names count.

The rest of this section, and the cost, are as of 0.3.0.

The time of the upload's latest part stands in for its start. If no part can be listed, the time when the process first saw the upload does. Neither is earlier than the true start, so sync ignores no upload that it would wait for on Amazon's S3.

The bug stays open for a new process that meets an upload without parts, which is the tester's own case. The bucket shows the same while the first part of a live upload is on its way, so ignoring it would load a mixed export.
A running sync waits until the next export, or for a day. Each run of `--once` waits until the upload is aborted. Keeping the first sighting in the table's note would narrow that further, and has not been tried. It could help neither the first run nor a table that doesn't exist yet.

A model looked for another clock in SeaweedFS 4.18, and found none. For an upload without parts, neither the list of uploads nor the list of its parts has a time, in the body or in a header other than the reply's own date.

## Cost

One more request for each undated upload under a changed prefix.

## Test

In `SyncWritersTest`, `deadUploadWithoutPartsHoldsUpNoExportThatFollowsItsSighting` and `deadUploadWithoutPartsHoldsUpNoFirstLoad` fail without the fix. `liveUploadHoldsUpEveryPass` checks that live ones still count.
