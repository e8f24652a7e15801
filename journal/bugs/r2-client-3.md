# The keyed rerun of a pipe that had made its table was refused

Names: r2-client-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The second run exited with 2, since a pipe can't replace a table that exists, and never told that the first was saved.

## Cause

The guard didn't ask whether the given key had an outcome.

## Fix

Before it refuses, it asks, as the Java client does.

## Cost

One more request before that refusal.

## Test

`RerunTest.aPipeThatMadeItsTableGetsThatOutcomeUnderItsKey`. It failed with the fix taken out.
