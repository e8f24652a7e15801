# After an upload with a tag of its own, a new `almanac sync` sends its unchanged file again

Names: sync-tag-replaced-by-a-person
State: open

## Who found it

An independent tester, which is a model, by reading. A model showed and narrowed it.

## How it showed

A person replaces a synced table with `--source TAG`. The next pass replaces that file with the unchanged source.

## Cause

A table has one tag, and it is all that the sync keeps. A table with another's tag looks like one that was never synced.

## Fix

A running sync now remembers its last file. A new process can't, without a second tag in the table's format.

## Cost

None.

## Test

`SyncTest.tagThatAPersonGivesDoesNotBringTheOldFileBackAfterARestart` is expected to fail.
