# One inch mark made the rerun of `--from` commit twice

Names: feed4-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`upload --merge --from` committed and lost its reply, and a colleague merged a newer price. The rerun printed the same rows in another order, committed again, and erased that price.

## Cause

The fingerprint of rows took every `"` for the start or end of a quoted cell, whatever the format.

## Fix

That fingerprint is gone. A `--from` merge with other bytes exits with 8 if the earlier run may have committed and others have written since. See [the decision](../reruns-of-commands.md#only-the-same-bytes-are-a-retry).

## Cost

A scheduled merge into a shared table stops after a lost reply, for up to a day, unless it passes `--restart`.

## Test

`RerunMatrixTest`, and `RerunTest.aCommandsRerunErasesNoLaterMergeThoughARunInBetweenWasCutOff`.
