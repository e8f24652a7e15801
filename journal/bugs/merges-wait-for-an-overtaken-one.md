# A table's merges wait while an overtaken one is built again

Names: merges-wait-for-an-overtaken-one
State: open

## Who found it

The model that built [standing merges](../standing-merges.md) chose it. Another model wrote the test.

## How it shows

A merge is built again if one that was opened later has saved some of its keys meanwhile. Until it is committed, the table's other merges wait, whatever their keys.

## Cause

Without that pause, a busy feed would overtake each new build. The keys can't be taken out of the first build, since its traces can't be taken back.

## Test

`StandingMergesTest.mergeOfAnotherKeyGoesOnWhileAnOvertakenOneIsBuiltAgain` is expected to fail.
