# A purge erased rows that were brought back while it ran

Names: upkeep-1, uploads-1
State: fixed

## Who found it

Two independent testers, which are models. A model fixed it.

## How it showed

A row was deleted and a purge began. A `clear` brought the row back and a patch changed it, both with 200. At the purge's commit the row was gone, under the same version.

## Cause

The purge chose the rows to erase once, at its start. Later rounds copied newer entries on top, though a clear, or a patch after one, takes its row from the file.

## Fix

Each later round looks for entries that follow the file at an erased key, and puts those rows back as a difference. The committer looks too, in the last round, and sends the builder back if it finds one.
Starting over for each such clear was the plainer fix. It was dropped because three clears, minutes apart, would fail the purge of a large table. The purge does start over if the rows don't fit in one file.

A second way to the same loss was found by reading: compaction could drop the clear before any round had seen it, which left the deletion in force. The snapshot now records the newest clear
that was dropped, and a purge that is behind that starts over.

Rows that an earlier build has erased return with the next file that has them. Their patches are still held, and then apply.

## Cost

One more round for the builder when such a clear comes late. The message that commits a purge has one more field.

## Tests

`PurgesTest.rowsThatAreBroughtBackDuringAPurgeStay`, which failed before the fix, and `rowStaysWhoseClearIsMergedAwayDuringAPurge`.
The simulation had no purges at all. `SimulationTest.promisesHoldUnderPurges` now has them race edits, clears and uploads, under faults and with a copy held back.
The checker's purges raced only puts of new keys. They now race clears and patches, may freeze a copy throughout, and are followed by a merge.

The simulation also showed that paging through the current version gets 410 if a purge lands meanwhile. A cursor names a place in the row files that the purge erases, so that stays, and the guide now says so.
With the putting back taken out, two of the simulation's eight stories fail. The new checker fails the build from before the fix in 26 of 92 checks of two purges, and passed five purges after it.
