# A builder's status left out a purge that had been answered

Names: full-2
State: fixed

## Who found it

A tester, which is a model, named the lead. Another model showed it on a cluster and fixed it.

## How it showed

After 1 of 15 purges, a builder's `erasure.pending_tables` didn't count it. A script that waits for 0 would go on with the bytes still there.

## Cause

The count came from the builder's mirror, which may lag, and for any time if the builder is cut off.

## Fix

The count follows a barrier. If that doesn't pass in half a second, the count is at least 1.

## Cost

A barrier for each status or sample of a builder. Without the pointer service, its status takes half a second longer.

## Test

`TrueStatusTest.builderThatHasNotHeardOfAPurgeDoesNotCountItAsDone`.
