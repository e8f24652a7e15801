# A large upload could wait without end beside small ones

Names: merge-starves
State: fixed

## Who found it

A model saw the slow merge. Another model looked for the cause, and found two other waits by reading.

## How it showed

On a loaded machine a merge of 27 MB took 82 to 218 s beside a steady stream of small uploads, and 23 s alone, four times of four.

That was tried again before the fix, with a builder of 512 MB on a machine with ten times as much work as cores, once for each row.

| Beside the merge | It took |
|---|---|
| Nothing | 6 s and 11 s |
| 4 streams of 3 MB, of its own tenant or of two others | 11 s and 9 s |
| 12 streams of 3 MB, of its own tenant | 16 s |
| 24 streams of 3 MB, of three others | 41 s |
| 30 streams of 1 MB, of three others | 14 s |

## Cause

That merge was slow, and did not starve. Thread dumps of the longest run show it moving from step to step, while small merges queued for the builder's computing threads.
Those threads and the turns to sort serve in the order of arrival. In the workspace, an owner keeps its turn until its step fits, and [small steps](small-upload-waits.md) pass it only in the reserve.
So its time grows with the uploads that run at once, which the budget bounds. The tester's own load was not at hand.

Two waits on a large upload's way had no bound. Neither was seen on a cluster.

- `Outbox`: a row file waited until all of it fit among those on their way to the store, and smaller files took each bit of room first.
- `TextMemory`: uploads of up to 1 MiB don't wait for room, so enough of them could keep a larger one from ever reading on.

## Fix

Files pass the first that waits only until they add up to the outbox's bound. A reader with nothing queued gets one step whenever a whole budget of text has been parsed without any reader getting room.

## Cost

A small part may then wait for one large file's turn. The text in memory may be one chunk more. The merge is no faster.

## Tests

`OutboxTest` and `TextMemoryTest`, which failed before the fix.
