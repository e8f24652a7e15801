# A forced start that loses a purge, or several replaces, damages the whole table

Names: test-oper-2, try-forced-2, try-forced-3, erasures-day-restarts-at-level-6
State: fixed for the disk of a voter, and for a day for that of a third voter that had no successor. [Older disks](restored-pointer-disk-names-deleted-files.md) have a fix of their own. At level 6 it is open that each change of the members starts that day again

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

One of three pointer nodes was down for two minutes. The other two lost their disks, and the third was forced. A table that was purged in those minutes got `table_damaged` for exports and edits, though no row had been deleted. So did one that was replaced five times.
Only the writes that the disk lacks should be lost.

## Cause

The cleaner deleted data files, and a purge's runs and shares, as soon as the newest map no longer needed them. The older map still named them. Expired history went the same way after a day.

## Fix

Before it deletes, the cleaner sees that every voter has applied the revision that it went by. Ratis applies only what its own log has synced, and the members' reports already say how far they are, so no message changes and it works at either level.
Otherwise the round goes as it does beside a backup. Replaced runs still go, since the forced start rebuilds them, and so do the parts of ended uploads.

Two more ways led to the same damage:

- A round that had read the lost map could delete after the forced start, when all voters are level again. It now checks that none came between.
- One voter of three loses its vote after ten minutes even with no spare, and its disk is still the one to force. It counts for the history's length.

| Option | |
|---|---|
| Keep only what the absent voter's log names | Nobody knows where the log of a node that is away ends |
| Wait for a former voter until it is removed | One dead node of three would fill the store, unless a person acts. That is far likelier than two lost disks on top of it |
| Keep a copy of the map in the store, and force from the later of the two | It would cover any disk, and hold nothing up. It was [added later](restored-pointer-disk-names-deleted-files.md) |

A second tester, also a model, found two gaps in that last rule, and a third model closed them:

- It went by the state `REPLACED`, which a node never gets while it is in the list of stores. So a third voter with both roles held nothing, and the tables were damaged as before. Now, once three voters have become two, every other pointer node counts, whatever its state. A guess at the time between two steps went with that.
- It took the last change of any member for the loss of the vote, so one change a day kept erasures waiting for ever. From level 7 the record `two-voters` keeps that revision, and only a change of the voters deletes it. Keeping it in the cleaner's memory would not have outlasted a restart. Level 6 has no room for it, and errs towards keeping files until the upgrade is finished.

## Cost

While a voter is away, no data file or expired history is deleted, and no erasure goes on. That lasts ten minutes where there is a spare, and a day more for one of three without. Where the voter keeps its vote, as one of five without a spare does, it lasts until the node returns or is removed.
Lowering `pointer_voters` to two also holds for a day. The builder's troubles name the node. Each window of a round takes one more barrier, and a report from each pointer node.

## Test

In `OlderMapTest`: `tableOutlastsTheLossOfAPurgeOrOfMoreReplacesThanItsHistoryKeeps`, `everyVersionOfAVotersMapOutlastsWhateverFollowedItsLeaving`, `erasureWaitsForAnAbsentVoterAndEndsOnItsReturn` and `roundThatReadTheLostMapDeletesNothingAfterTheForce`.
With those, `HealingTest.filesOfAVoterThatWentWithNoSuccessorStayUntilIt` fails without its check. It also has a voter that stores, members and builders that change during the day, and a second absence. `HealingTest.changeOfTheMembersKeepsThoseFilesNoLongerAtLevel6Either` is expected to fail. `PointerRecoveryTest.barrierOfAllVotersWaitsForEachVoterAndForNoSpare` runs the new barrier on real members.
