# Rows that were sent to a name that never became a table could not be purged

Names: rows-of-a-name-that-is-no-table
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A dry run or a refused first upload left its sample rows, or a key, in the store. A purge of that name got 404.

## Cause

An upload's outcome quotes rows, and is stored under its name. The purge took version 0 to mean that nothing was there.

## Fix

A name that remembers any upload is purged like a table, and the reply has version 0. Any other name still gets 404, also at a second try.

## Cost

Such a name is forgotten only once the history has passed its last outcome too. With a long `history_seconds`, it counts for longer among the tenant's 10,000.

## Test

`PurgedUploadsTest.purgeErasesWhatWasSentToANameThatNeverBecameATable`, which failed before the fix.
