# A name that never became a table could not be purged after a later commit

Names: never-a-table-forgets-its-rows
State: fixed

## Who found it

A model, when a change of the cleaner shifted a simulated test. The same model fixed it.

## How it showed

The history was three days, and idempotency keys lasted one. After 36 hours the purge of a name that had only had a dry run answered `table_not_found`, and the rows stayed. It was not run on real processes.

## Cause

A purge tells by a name's outcomes that rows were sent to it. Any commit drops the expired ones, even a move out of an old segment. The test had passed since no such move fell in its last twelve hours.

## Fix

Such a name keeps its outcomes until the history has passed them too.

## Cost

None unless `history_seconds` outlasts the idempotency keys.

## Test

`PurgedUploadsTest.soItDoesForAsLongAsTheHistoryHasThoseRows`, which now makes that commit itself.
