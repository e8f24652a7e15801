# The rerun of a pipe that was cut off took a new base, and erased a merge

Names: cut-pipe-rerun-erases-a-merge, retry-matrix-cut-pipe
State: fixed

## Who found it

The matrix of retries, whose case a model then weakened. Another model fixed it.

## How it showed

`upload --from` was cut off before its parts were saved, a colleague merged a row, and the advised rerun replaced that row.

## Cause

A pipe had no record until its content was known.

## Fix

A pipe's key is saved, and bound to the base, before it is read. The next run of the same command takes that key, unless a lock shows that the first is still alive. It can't use the first run's parts, which may be of other bytes, and may still be on their way. So it copies its pipe to a file, and sends that under the key itself.

## Cost

That rerun needs room for a temporary file. A job's next run within a day counts as the rerun, so the merges since then stay on top of its file. `--restart` takes a new base. The record has one more optional field. A bare pipe must also begin with the same bytes: see r1-vsync-5.

## Test

`RetryMatrixTest` again demands that the pipe keeps its base. Only a rule that was set in between now refuses it, as it does any upload that has a base but no open parts. Also `RerunTest.aPipeThatWasCutOffKeepsItsBaseAndItsRerunHasOneOutcome` and `aPipeDoesNotTakeTheKeyOfOneThatIsStillRunning`. The first of those two failed with the fix taken out. The second passed without the lock, since its slow pipe had brought no byte. It now brings some, and fails. The matrix was not run without the fix.
