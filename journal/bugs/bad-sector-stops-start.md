# One bad sector kept the whole cluster, or all store nodes, from becoming ready

Names: syncs-2, syncs-4; the suspected read errors in large files, in the rewriting of logs and in `EraGuard`
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After a restart, one unreadable sector in a pointer snapshot or an `identity` file kept a cold start from ever ending. One in a store log kept all three store nodes unready.

## Cause

Only a bad checksum counted as damage. A read error was tried again for ever.

## Fix

A read that fails three times is damage. The snapshot then counts as empty, the identity is taken from the others, and a large file is reported corrupt. A log is read sector by sector, and offers the records whose headers can be read.

Treating the bad sectors as zeros in the usual scan was dropped: it would wipe sound records as torn, and delete the log, after an error that may pass. A log with a bad sector is kept for that run. One that is mostly unreadable is a failing disk, and the node goes on trying.

## Cost

Such a log keeps its room, and a purge can't wipe a record whose header is unreadable.

## Test

`MemberDiskTest.filesThatCannotBeReadCountAsDamaged` and `LogFailureTest.badSectorCostsOnlyTheRecordsInItAndNothingIsDestroyedForIt`, which failed before the fix. Large files have no test of their own.
