# A purge doesn't free the room of a table's edits

Names: purge-frees-no-shared-packs, full-5
State: fixed

## Who found it

A model, while it fixed ops3-4.

## How it showed

Edits of one row filled the store. The table's drop and purge were taken, and the store stayed full.

## Cause

A commit's bytes lie in packs and segments with those of other tables. A purge zeroes its shares, so that no address changes, and the object keeps its size until the history has passed it.

## Fix

A segment's later form is now stored compressed, in the frames that data files already had, so its zeros take no room and no address changes. Its name ends in its plain length, which listings need, and a checksum, so that a cached table of frames never meets another content.
The cleaner joins and erases a claim's packs in one step while an erasure waits, and both steps may use the room that is kept for purges.

On three store nodes of 256 MiB, filled by 11,371 edits of 20 KB among 2,274 edits of ten other tables, a node held 257 MB at the purge and 30 MB 30 s later. Edits went on, and the ten were whole.

A new format that leaves out zeroed ranges would have done the same with a second reader. Earlier tries:

A second model weighed two smaller changes, and wrote neither:

- Deleting a pack or segment that holds only purged shares needs no room. But one edit of another table in the same claim keeps all of it. And a store node that was away could bring back a form or a pack with the rows, which only the later form gets deleted today.
- Holes in the store's files free only whole blocks, and each share leaves a trailer. So small edits would free nothing.

A third model wrote the first of these: the cleaner deleted each pack or segment whose shares were all purged. It was not kept:

- It passed the test below, whose packs are never joined and hold one table each. But with 4 small uploads of another table among 40 edits, joined into five segments, it freed 4%: 100,890 bytes became 97,269. That is the usual case, since the cleaner joins packs for as long as there is room.
- It failed three tests of `ErasedBytesTest`. One requires that an erased segment has a later form, which is what gets an earlier one deleted. In the other two an object is damaged, which the draft didn't handle.

A segment can't be split back into the packs that other tables need either: their addresses name a pack's position, and a segment doesn't record where its packs begin.

## Cost

A first read of an erased segment takes two more gets from a bucket, and damage to its table of frames on every replica loses all of it. What other tables keep in a segment must fit a sixteenth of a reserve once compressed, or it waits until other segments have freed room.

## Test

`FullStoreTest.purgeFreesTheRoomThatEditsTookInSharedPacks`, for packs and for segments, now with other tables' uploads among the edits. The simulated store doesn't compress, so that test counts long runs of zeros in a later form as free, and `CompressingStoreTest` shows that the real one frees them.
