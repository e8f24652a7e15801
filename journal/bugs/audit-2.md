# The rerun of `--from` committed twice if its rows came in another order

Names: audit-2
State: fixed

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

The reply was lost, and the advised rerun's query gave the same rows in another order. It committed again.

## Cause

A later run took an unsettled key only if its bytes were the same.

## Fix

At first the same rows in any order made a retry, which a column with the time, compression or [an inch mark](feed4-2.md) defeated. Now a `--from` with other bytes exits with 8 if it merges or overwrites, the earlier run may have committed, and others have written since. See [the decision](../reruns-of-commands.md#only-the-same-bytes-are-a-retry).

## Cost

A replace with reordered rows commits again, and says so. Merges stand against it.

## Test

`RerunMatrixTest`. It replaces the tests of the fingerprint of rows.
