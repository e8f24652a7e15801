# Compaction forgot a saved deletion, and a later file brought the row back

Names: leads-known13, uploads-8, siblings-3
State: fixed

## Who found it

The first case was in the project's own records, and the docs allowed it. Independent testers, which are models, showed it on a cluster and found the other two. A model fixed it.

## How it showed

A key was deleted that the last file lacked, or the upload that had brought it was undone. Once the deletion had left the history and a builder had merged the oldest run, it was gone, with no version.
The next file with that key brought the row back, with `overwritten_edits: 0`.

## Cause

`Compactor` dropped each old deletion that had no note and no row in the present file. The reference model, the simulation and the checker all excused that.

## Fix

Compaction drops no deletion. It still drops the entry of a key that was cleared before the history's start. The models and the checker now demand every deletion, and the code that
guarded uploads against the forgetting is gone. So is the contradiction between the README and docs/promises.md about when an edit ends by itself: the README's sentence stands.

Deletions that an earlier build has forgotten left no trace, and can't be brought back.

## Cost

A table of short-lived keys grows. A million keys of 36 bytes, each put and deleted on a local cluster, left 51 MB in the tenant's usage. Clearing them all made that 102 MB, and a purge then 0.
Without a purge, the room is free once the clears have left the history and the oldest run is merged.

## Tests

`LastingDeletionsTest`. Five of its tests failed before the fix for this cause. It replaces `ForgottenDeletionsTest` and `UpkeepTest.oldDeletionIsForgottenOnlyIfItHidesNothing`, which demanded the forgetting.
