# The checker counted a lookup that a stopping node turned away

Names: check-all-2
State: not real

## Who found it

The project's checker, which a model ran.

## How it showed

`bin/check-all`, seed 107, broke `LOOKUPS_GO_ON` on an overloaded machine. One of 962 lookups went straight to the node that was being removed, 2 s before the removal ended, and got 503 with `stopping`.

## Cause

The rule was wrong, and the product right. A second model, which wrote neither, decided that against the promises. A10 says that no node turns a lookup away while *another* stops. O18 and docs/operations.md say that a stopping node
answers 503 with `stopping`, and a removal ends with such a stop. C8 is about the client library, which asks another node. `PLANNED_STOPS` exempts the node that leaves, and `LOOKUPS_GO_ON` did not.

## Fix

The rule lets one reply pass: a 503 with `stopping`, to a lookup sent straight to the node that is being removed, if that node answers no later lookup. A 503 of any other node, for another reason, during a drain, or through the library still breaks it.
A third model read the exemption, and found it looser only by the reply that O18 promises. The seed was not run again, since it needs an overloaded machine and the right moment.

## Cost

None.

## Test

`VerifierTest.onlyTheRemovedNodeMayTurnALookupAwayAndOnlyAsItStops`.
