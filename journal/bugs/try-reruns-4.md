# After a day, a reordered rerun erased a later merge

Names: try-reruns-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A `--from --merge` committed, and its reply was lost. A colleague merged. After `idempotency_seconds`, the rerun printed its rows in another order, committed and exited with 0.

## Cause

The command passed over runs whose outcome the cluster may have forgotten, and deleted such records of cut pipes.

## Fix

Such a run counts as possibly saved, if it had read its bytes. The next run goes on only if the history has no commit since, or none that the cluster doesn't name as the job's own. After a recovery it exits with 8, since versions then say nothing.

## Cost

If the cluster has forgotten a lost commit, a job that merges or overwrites stops until `--restart`, though nobody else has written.

## Test

`RerunTest.aReorderedRerunErasesNoMergeThoughTheClusterMayHaveForgottenTheFirstRun` and `aPipeThatWasCutOffADayAgoStillOverwritesNoLaterEdit`, which failed before the fix.
