# After a pass that fails, sync erases a merge from that pass

Names: failed-pass-loses-its-base, r3-vclient-1
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

A merge is saved while sync watches or sends a file. That pass fails or is killed. The next one commits the same bytes, and the merged value is gone. The tester read this, and the test shows it.

Another tester showed it within one pass, which exited with 0 (r3-vclient-1). A purge, or a file with a column that the merge lacked, got the commit refused, and the pass tried again.

## Cause

Each pass was a new upload, with a base of its own.

## Fix

Since [feed4-3](feed4-3.md) and [feed4-4](feed4-4.md), a base that is noted never moves.

For 0.4.0, merges stand against older files in the cluster, which ends all four open cases. A model then took the bases by validators and by listing out of the sync, since they were guesses at a file's age.
One base stays, for bytes that a pass has read and not committed. That is no guess, and a refused file may wait for longer than `merge_hours`. Writing it only at a refusal would save one request, but a file can also fail for days for want of a right.

The rest of this section, and the cost, are as of 0.3.0.

A model fixed the first case, and any other in which the source is known to be the same and the cluster can keep the merge.

Before a pass reads a byte, it notes the table's version in the `sync_note`, under a digest of the source's validators or listing. Once it has read all bytes, it notes that version under their digest instead.
A later pass that finds the same state names the version in its `if_source`, and the committer makes it the base. That base is not a declared one, so earlier edits stand.
Other bytes never get it, which avoids [r1-vsync-5](r1-vsync-5.md). A pass that sees another state drops the old one.

The note holds a version and not the upload's key, since a refusal binds a key, and two processes would abort each other's parts.
The committer moves the base past a purge, a replace and the history's end, and the sync gives it up when a merge doesn't fit. A file that a guard refuses keeps its base, and so [stays refused](r4-vsync-3.md).

These cases stay open:

| Case | Why |
|---|---|
| A cut first download from a server without validators, or of a file under 2 s old, whose validators prove nothing | The bytes that never came may have been others. The next pass sees the same whether the file is older than the merge or newer, and a newer file must win |
| A purge follows the merge (r3-vclient-1), or a replace does, or the merge leaves the history | Each erases the record of which keys were merged. A purge must. The only way to keep the merge is never to load the file |
| The merge doesn't fit the file's columns (r3-vclient-1) | The rule promises 409 for that base. Again the merge stays only if the file is never loaded |
| The table is made by a merge during a first pass | There was no table to hold a note, and the sync keeps nothing. Making the table first would show lookups an empty one |

A merge that comes between the writing of a source and the first pass that sees it is replaced, as by any upload.

## Cost

A changed source costs one more read of the table and up to two writes of its note, which make no version. After a kill, a merge that doesn't fit the file now fails one pass, where it was replaced in silence.
The note and a sync's `if_source` each have one more part, and the refusal for such merges has `unfit_merges`.

## Test

In `SyncTest`, `mergeThatIsSavedDuringAFirstDownloadThatIsCutStays`, `mergeThatMakesTheTableDuringAPassThatFailsStays`, `mergeThatAPurgeFollowsDuringAPassStays` and `mergeThatLacksAColumnOfTheFileStays`. The tests of the base set `merge_hours` to 0, so that nothing else keeps their merge.
