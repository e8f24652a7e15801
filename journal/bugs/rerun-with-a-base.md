# With `--base`, a rerun called a saved upload refused

Names: grow-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file committed by its digest and lost its reply. A row was merged. The same command exited with 4, which says that nothing was written.

## Cause

The commit by digest and the upload of the parts were two writes under two keys. With a declared base, the rerun asked only the second.

## Fix

[One key for all runs](../reruns.md). An upload in parts can itself be committed by a digest, so there is one write. `replaceIfSame` now asks its key first, with a base too.

## Cost

None.

## Test

`RetryMatrixTest`, for the writes of the shape `LAST_FILE`.
