# After an upload with a tag of its own, a new `almanac sync` sends its unchanged file again

Names: sync-tag-replaced-by-a-person
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it, and another fixed it.

## How it showed

A person replaces a synced table with `--source TAG`. The next pass replaces that file with the unchanged source.

## Cause

A table has one tag, and it is all that the sync keeps. A table with another's tag looks like one that was never synced.

## Fix

A commit whose tag has a sync's form also stores it as the table's `sync_note` (see r1-vsync-1), which no other tag replaces. Tags of 0.3.0-preview have that form too. A tag that was replaced before the upgrade is gone, so that table gets its source once more.

## Cost

One more optional field of a base.

## Test

`SyncTest.tagThatAPersonGivesDoesNotBringTheOldFileBackAfterARestart`. It failed with the fix taken out.
