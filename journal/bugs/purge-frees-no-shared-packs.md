# A purge doesn't free the room of a table's edits

Names: full-5
State: open

## Who found it

A model, while it fixed ops3-4.

## How it showed

Edits of one row filled the store. The table's drop and purge were taken, and the store stayed full.

## Cause

A commit's bytes lie in packs and segments with those of other tables. A purge zeroes its shares, so that no address changes, and the object keeps its size until the history has passed it.

## Fix

None. It needs segments whose zeroed ranges aren't stored, which is a new format for the store, the folder and the eraser. That was not tried, for lack of time. The room does come free once the history has passed, since quiet tables now move out of old segments in a full store too.

## Cost

Edits stay refused until then, or until a table with large files is purged or space is added.

## Test

`FullStoreTest.purgeFreesTheRoomThatEditsTookInSharedPacks`, expected to fail.
