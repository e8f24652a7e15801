# An undo forgets the clashes and agreements that merges gave to later edits

Names: undo-forgets-clashes
State: fixed

## Who found it

A tester of standing merges before 0.4.0, which is a model. Another model looked for a fix, a third built most of one, and a fourth finished it.

## How it showed

A wrong file is loaded, a cell is edited, and a merge clashes with that edit. After the undo of the file the edit is still held, but it is no longer listed as a clash.
An agreement is forgotten in the same way, so the edit settles later than it would have. No row changes in the undo itself.
But a deletion also lost its count of the merges that had its key, so it could settle, and the row came back.

## Cause

An undo replayed the merges only for the edits from before its upload. It laid the later edits over the result with no notes, as if they had just been saved.

## What was considered

| Option | What stands against it |
|---|---|
| Keep the table's notes of the later edits | They compare the merge's cell with the wrong file's. A clash that only the wrong file caused would last, and the next upload with `on_clash=file` would end the edit. That is worse than the bug |
| Keep them only where the wrong file left the cell alone | It is right there, but a wrong file has usually changed the cell |
| Replay the merges for the later edits too | This is the whole fix, and needs no new format, since a key's merges are logged once it has an edit. The merges from before that edit are not, so such a place must keep the table's note, and the two kinds of note must be joined place by place. A deletion's count and the pieces of long logs need the same |

## Fix

The last option, in `LaterNotes`, and in the model's `LaterPlaces`, which the simulation and the checker share. No format changes, so it holds at either level.

- An edit from before the key's first merge meets the merges again, over the row that comes back. It stays held even if they would have ended it.
- A later one was compared with a merge's row, and keeps the table's note.
- A deletion keeps its count. It takes that of the deletion that comes back if it repeats that one.
- An edit that a merge agreed with counts even if it has been saved again, since the next agreement takes over its value from before.

A note from the table may have taken over the undone file's value as its value from before. The right file's value would then look new, and settle the edit. Nothing tells which notes did.
So for every such agreement the returning value counts as one from before too. In that one case an edit clashes where a table that never got the file would have settled it.

## Cost

An undo looks up the edits and notes of every key that a merge has named since. A round that goes on with a long log may read that log's first piece again. Neither was timed.

## Test

In `UndoneTwinsTest`, these failed without the fix: `undoKeepsTheClashThatAMergeGaveToALaterEdit`, `undoKeepsALaterDeletionFromSettlingOnceTwoMergesHaveHadItsKey`, `undoKeepsTheAgreementOfAMergeThatEchoedALaterEdit`,
and `laterEditsHaveTheClashesThatTheMergesAloneWouldHaveGivenThem`, which compares with a twin that never got the file.
