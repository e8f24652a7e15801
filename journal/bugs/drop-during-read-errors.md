# A drop or an overwrite during read errors gave up history and outcomes

Names: drop-during-read-errors, erase-overwrite, errors-of-one-file
State: fixed

## Who found it

A model suspected it from the code. Another showed it on a cluster, and fixed the part that can be told from a loss.

## How it showed

The only store node failed every read, and still took writes. A drop and an upload with `overwrite_edits` came meanwhile. After the errors had passed, the earlier versions got 410, and a retry of a saved edit got 404.

## Cause

An object that had failed 60 rereads counted as corrupt, whatever else failed. Those two writes then start from the pointer alone, so that a damaged table has a way out.

## Fix

The rereads count only while the disk gives the folder's `identity` file, past the page cache, and start over whenever it doesn't. So a disk or a mount that is away, or a process out of descriptors, gives 503 for as long as that lasts. So does a lack of permission.

That left errors that hit only some files, on every replica, for over a minute, and then pass. No node can tell those from a bad sector, nor a lost disk from one that will be brought back. So a third model left the choice to the writer. A write that would give up a snapshot or a run of outcomes gets 503 `history_unreadable`, unless it has `abandon_history=true`.

| Path that gave something up | Now |
|---|---|
| A drop, or an upload with `overwrite_edits=true` | Needs the option |
| A second drop, any upload or a making of a dropped table | Needs the option |
| A purge of a dropped table | `table_damaged`. Drop it with the option first |
| A tenant's deletion | Goes on, since it gives up everything anyway |
| A wipe that arrives after that deletion has ended | Gives up nothing |

A drop or an overwrite that meets only lost rows or edits gives nothing up: the history still names them. It needs no option.

The option travels with the caller, and is no part of the request's digest. As an upload's option it would have made the same key with the option another request. The code is not `unavailable`, which every node and client would retry for its whole deadline.

## Cost

One more small read each round, while any object is unreadable. If the only store node's disk is dead for good, its tables can't be dropped until the disk is replaced.

## Tests

In `ReadErrorsTest`, `diskThatReadsNothingProvesNoLoss` and `lackOfPermissionProvesNoLoss` fail without the first fix. The second is skipped for a user who may read anything.
In `DamagedTablesTest`, `noWriteGivesUpHistoryOrOutcomesUnasked`, `dropNeedsLeaveOnlyIfItGivesSomethingUp` and `lateWipeGivesUpNothingOfATenantThatIsNotBeingDeleted` fail without the second.
They replace a test that wanted the store never to call such errors a loss, which it can't know.
