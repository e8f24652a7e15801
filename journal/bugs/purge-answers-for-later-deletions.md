# A purge's version covered rows that it had not erased

Names: core1-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Rows were deleted while a purge ran. It answered with a version at or above theirs, but their values were still in the last file, and `clear` brought them back.

## Cause

A purge takes out the rows that are deleted at its start. Later rounds only copy edits, yet the reply had the version of the last round.

## Fix

The reply's `version` is now the one that the purge began with, through which all deleted rows are erased. `oldest_version` is still where the history begins. If they differ, the command line says that later deletions need another purge.

Erasing later deletions too was considered, and not built. Their bytes are in the files that the purge has just written, so that takes another whole pass, and a table with steady deletions has no last pass.
Only hiding them would have stopped `clear`, but the reply would still have claimed bytes that stay.

The tester's script looks only at deletions that it sent during the purge and that the reply covers. Mostly there are now none, and it then prints UNSURE. The test below also counts a deletion from before the purge.

## Cost

A stored outcome has the new tag `Erased`, and the message that commits a purge has one more field. If the table was edited meanwhile, `version` is below `oldest_version`, and can't be exported.

## Test

`PurgesTest.purgeEndsAmidDeletionsAndItsVersionCoversOnlyRowsThatItErased`, which failed before the fix. The simulation's purger now checks the deletions as of the reply's version.
