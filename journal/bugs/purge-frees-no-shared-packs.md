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

None. It needs segments whose zeroed ranges aren't stored, which is a new format for the store, the folder and the eraser. It would also have to join and erase in one step, since a full store has no room for the joined packs. That was not tried, for lack of time.

A second model weighed two smaller changes, and wrote neither:

- Deleting a pack or segment that holds only purged shares needs no room. But one edit of another table in the same claim keeps all of it. And a store node that was away could bring back a form or a pack with the rows, which only the later form gets deleted today.
- Holes in the store's files free only whole blocks, and each share leaves a trailer. So small edits would free nothing.

A third model wrote the first of these: the cleaner deleted each pack or segment whose shares were all purged. It was not kept:

- It passed the test below, whose packs are never joined and hold one table each. But with 4 small uploads of another table among 40 edits, joined into five segments, it freed 4%: 100,890 bytes became 97,269. That is the usual case, since the cleaner joins packs for as long as there is room.
- It failed three tests of `ErasedBytesTest`. One requires that an erased segment has a later form, which is what gets an earlier one deleted. In the other two an object is damaged, which the draft didn't handle.

A segment can't be split back into the packs that other tables need either: their addresses name a pack's position, and a segment doesn't record where its packs begin.

The room does come free once the history has passed, since quiet tables now move out of old segments in a full store too. On three store nodes of 128 MB, filled by one table's edits among those of ten others, it was all back 100 s after a restart with `history_seconds=30`, and the ten were whole. Two of the nodes had no room to catch up until then.

## Cost

Edits stay refused until then, or until a table with large files is purged or space is added.

## Test

`FullStoreTest.purgeFreesTheRoomThatEditsTookInSharedPacks`, expected to fail.
