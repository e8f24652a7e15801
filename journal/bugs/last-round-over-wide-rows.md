# While a few wide rows were patched, every replace got 429

Names: try11-2
State: fixed

## Who found it

An independent tester, which is a model, while it tried to break the fix of memory-3. Another model fixed it.

## How it showed

16 rows of 880 KB among 100,000 short ones were patched 10 to 20 times a second. Each replace did ten rounds and got 429. Nothing was lost.

## Cause

The fix of memory-3 made a round give up once a slice had read 16 MiB. A builder then tries finer parts, but a committer doesn't, even in the last round, which nobody else can do.

## Fix

In every round but the first, a slice that reads too much is halved, and the round goes on. A first round gives up as before, since a builder can always do it.

## Cost

Edits wait while the committer reads those rows, as they did before the fix of memory-3. Each halving wastes a read of about 16 MiB.

## Test

`BoundedUploadsTest.uploadEndsThoughAFewWideRowsArePatchedBeforeEachOfItsRounds`, which gets 429 without the fix.
