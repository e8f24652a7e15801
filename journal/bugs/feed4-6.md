# After a stopped `--from`, the next run filled the wrong columns

Names: feed4-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A run was stopped, two names of the table were swapped, and the mended job ran again. Its cells were stored under the names from before the swap. Over HTTP, a key that held an earlier base did the same.

## Cause

The next run took the stopped one's key for the sake of its base, and a header that fits two namings is read by the earlier.

## Fix

No run takes a key without having the same bytes. The cluster also refuses a file whose names mean other columns at its key's base than at this try, with `ambiguous_columns`. See [the decision](../reruns-of-commands.md#only-the-same-bytes-are-a-retry).

## Cost

A cut `--from` loses its base. A true retry in one request is refused after a swap of names.

## Test

`RerunMatrixTest`, and `ColumnsTest.fileUnderAKeyWhoseBaseIsFromBeforeItsNamesPassedOnIsRefused`.
