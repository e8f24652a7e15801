# A drop made the sync forget a waiting file's base

Names: try-regress-1
State: fixed, except for [the day's limit](sync-without-a-table-keeps-no-base.md)

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A pass read a file and failed. The table was dropped and made again. The next pass loaded the old file over the newer upload or merge, and exited with 0.

The tester had a lead of the same kind. A sync with an `edit` token failed while there was no table, and its next pass erased the upload that made the table.

## Cause

The base was in the dropped table's note. The question that stands in for a note told only whether there had been any table, and a sync that had ever committed didn't ask it.
With an `edit` token, the pass failed as it fixed its base, before it knew the bytes to ask about.

## Fix

Every pass with new bytes asks, and its request names the table's `columns_tag`, which a drop changes. If the first pass saw another tag or no table, the cluster answers that the key was reused. That counts only while the note has neither a commit nor a base for those bytes.

SO3 doesn't cover the `edit` token, since that pass read nothing. But whether a colleague's upload is erased should not depend on the sync's token, so such a pass now reads the file and asks before it fails.
A pass that can't reach the source or the cluster has seen no file, and the next one is the first to read it.

## Cost

Each pass with new bytes makes two refused writes. A sync that may not make its missing table downloads the source at each pass. If an upload then makes the table, even from the same file, the sync fails until the source's bytes change.
A source that goes back to bytes which were read in the day before a drop looks like that old file, until the sync has committed to the new table.
Below level 7 the version stands in for the tag. There, a table's first sync takes its file for older than the table if it is killed between its question and its note, or overtaken there by a second sync, and a write comes in between. That loses nothing.

## Test

In `SyncTest`, `fileThatWasReadBeforeADropOverwritesNothingInTheNextTable` and `syncThatMayNotMakeItsTableKeepsTheWritesOfWhoeverDoes` failed before the fix.
