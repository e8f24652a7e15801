# One damaged table kept another's purged rows, with nothing pending

Names: leads-9
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

While one tenant's snapshot was lost, a purge of another's table left its old data file in the store, and `pending_tables` fell to 0.

## Cause

The cleaner spares whatever an unreadable snapshot may name. It excepted the uploads of readable tables, but not their folds and purges. It also learned those only from present snapshots, which no longer name what a purge left.

## Fix

Any owner of a readable table's data files is excepted. An erasure's record now lists the owners of the table's data files and earlier bases, and takes over the list of an unfinished erasure that it replaces.
Those count only while the purged table can be read: a first draft excepted them always, which would have deleted a file that the purge had kept. An erasure no longer ends in a round in which deleting data files or runs failed.

A data file that was garbage already, but not yet deleted, when a cleaner first met the damage has no record of its table. It stays until the damaged table is replaced or dropped.

## Cost

A few more numbers in an erasure's record, whose layout is unchanged.

## Test

`ErasedBytesTest.purgedFilesGoThoughAnotherTablesSnapshotIsLost` failed before the fix. `fileThatAPurgeKeptIsSparedWhileItsOwnTableCannotBeRead` guards the other side.
