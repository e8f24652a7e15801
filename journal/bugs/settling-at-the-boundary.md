# Two of 400 histories held an edit that the model had settled

Names: none
State: not real

## Who found it

A model, while it fixed another bug.

## How it showed

With `-Dsimulation.histories=400`, one or two histories of `EarlierEditsTest.oneOddFileCostsNoEditHoweverOftenItIsSent` fail. In those that were read, the engine still held an edit less than half a second after `settle_hours`.

## Cause

The histories wait whole hours, and so land on the boundary. The model's clock is exact, while nodes agree on the time only to within about 3 s. The edit is kept, not lost.

A second model checked that by printing the engine's age of each agreement near the boundary, over 400 histories. It was at most 142 ms short of `settle_hours`, and what it lacks doesn't add up, since the cleaner times each move of the horizon from the last.
So the fault is the test's, which asked for more than the promise.

## Fix

`ScriptedTable.waitHours` waits those 3 s longer. The model and its checks are unchanged: an edit that settles an hour early, or is still held after that wait, fails as before. Left as it was, about one change of the engine in twenty would have failed CI's 20 histories.

## Cost

None.

## Test

The same test, with 800 histories.
