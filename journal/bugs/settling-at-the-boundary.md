# Two of 400 histories held an edit that the model had settled

Names: none
State: not real

## Who found it

A model, while it fixed another bug.

## How it showed

With `-Dsimulation.histories=400`, one or two histories of `EarlierEditsTest.oneOddFileCostsNoEditHoweverOftenItIsSent` fail. In those that were read, the engine still held an edit less than half a second after `settle_hours`.

## Cause

The histories wait whole hours, and so land on the boundary. The model's clock is exact, while nodes agree on the time only to within about 3 s, as docs/promises.md says. The edit is kept, not lost.

## Fix

None. With 3 s added to each hour, 800 histories passed. The test was left as it is.

## Cost

None.

## Test

None.
