# A read error that passed was reported as lost data

Names: core2-3; the suspected trust of `Salvage` in the same verdict
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one store node, one EIO ended an accepted upload with `table_damaged`. A drop or an overwrite acts on the same verdict, and gives up the outcomes that it takes for lost.

## Cause

`LocalReads` answered `CORRUPT` for any exception, and all copies corrupt is what the engine calls a loss.

## Fix

A read is tried three times. If the disk still gives an error, the copy is marked for repair as before, but the answer is the new `UNREADABLE`, which proves nothing, so callers get 503.
The node rereads the object once a round, and says `CORRUPT` only after 60 failed rounds. A bad checksum, and a file that is gone or cut short, are damage at once. Three tries alone would not outlast a burst.

A node that reconciles no longer passes over a small object that its peer can't read just now. That was read in the code.

## Cost

A lasting bad sector under the only copy gives 503 for a minute before `table_damaged`, and may hold up a peer's reconciling for as long.
Errors that last over a minute and then pass are still taken for damage meanwhile. Errors at a node's start [got the same doubt later](read-errors-at-a-start.md).

## Test

`StoreDiskFaultTest.readErrorsThatPassAreNoLoss`, `readErrorsThatLastAreALossUntilTheyEnd` and `LogFailureTest.oneReadErrorIsNotNoticed`. `StoreDiskFaultTest.reconcilingWaitsForASmallObjectThatThePeerCannotReadJustNow` fails without the wait.
