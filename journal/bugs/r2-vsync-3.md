# A merge from a pipe that stopped after an escaped line break stored half a cell

Names: r2-vsync-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

With `--escape backslash`, the merge exited with 0. It is a remainder of r2-client-4.

## Cause

The guard looked only at the text's last byte.

## Fix

The command line looks at the text after its escapes are resolved. The Java client follows the backslashes itself.

## Cost

None. It first brought [r2-vlast-4](r2-vlast-4.md).

## Test

`RerunTest.aPipeThatStopsInsideALineIsNotMerged` and `ClientOnClusterTest.streamThatStopsInsideALineIsMergedOnlyIfItsCallerVouchesForIt`. Each failed with its part of the fix taken out.
