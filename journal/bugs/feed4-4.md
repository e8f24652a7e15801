# A purge between two passes made a synced file erase newer writes

Names: feed4-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A pass read a file and failed. A newer price was saved, and the table was purged. With `overwrite_merges` or `on_clash=file`, the next pass erased that price.

## Cause

The committer moved a sync's base past a purge, a replace or the history's end, and the sync gave up a base that had expired. Later writes then counted as earlier ones.

## Fix

Both rules are gone, so the base never moves. Such a file is refused, and the sync says why.

## Cost

The sync fails until the source's bytes change. A person can upload the file.

## Test

`SyncTest.fileThatAPurgeOrAPersonsReplaceHasOvertakenIsNeverLoaded`, which failed before the fix. It replaces `baseMovesOnlyAsFarAsAPurgeOrAPersonsReplace`, which demanded the move.
