# An undo forgets the clashes and agreements that merges gave to later edits

Names: undo-forgets-clashes
State: open

## Who found it

A tester of standing merges before 0.4.0, which is a model. Another model looked for a fix, and a third built most of one.

## How it showed

A wrong file is loaded, a cell is edited, and a merge clashes with that edit. After the undo of the file the edit is still held, but it is no longer listed as a clash.
An agreement is forgotten in the same way, so the edit settles later than it would have. No row changes in the undo itself.

## Cause

An undo replays the merges only for the edits from before its upload. It lays the later edits over the result with no notes, as if they had just been saved.

## What was considered

| Option | What stands against it |
|---|---|
| Keep the table's notes of the later edits | They compare the merge's cell with the wrong file's. A clash that only the wrong file caused would last, and the next upload with `on_clash=file` would end the edit. That is worse than the bug |
| Keep them only where the wrong file left the cell alone | It is right there, but a wrong file has usually changed the cell |
| Replay the merges for the later edits too | This is the whole fix, and needs no new format, since a key's merges are logged once it has an edit. The merges from before that edit are not, so such a place must keep the table's note, and the two kinds of note must be joined place by place. A deletion's count and the pieces of long logs need the same. It changes the outcome of most undos in the simulation and the checker, and there was no time to play enough seeds |

## The attempt

[A patch](../../experiments/undo/README.md) builds the last option for puts and patches, in `Replay` and in the reference model. An edit from before the key's first merge meets the merges again, over the row that comes back. A later one was compared with a merge's row, and keeps the table's note.
With it the test below passes. So do 58 chosen seeds of `FeedHistoriesTest`, 46 of them fresh, and 6 fresh ones of `SimulationTest.promisesHoldWhereFeedsMeet`. No seed failed, but nothing counted how many met the new rule.

It is not in the product, because too much is untried or missing:

- It changes a model that the checker shares, and neither the checker nor a hundred fresh seeds have run on it.
- A later deletion still loses its clash and its count.
- For a key with a later put or patch, the joined notes drop the erased row and the deletion's count that come back.
- Such a key's long log is read again in every round, also in the last, for which edits wait.
- `UndoneTwinsTest` makes no edits after the wrong upload, so only the model judges the result.

## Test

`UndoneTwinsTest.undoKeepsTheClashThatAMergeGaveToALaterEdit` is expected to fail.
