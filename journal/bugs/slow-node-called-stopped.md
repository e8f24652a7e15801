# A large request was told that a node had stopped, when it was only slow

Names: false "Node stopped"
State: fixed

## Who found it

A tester, which is a model, [in a run with small heaps](../testing-of-0.4.0-edits.md).

## How it showed

121 edits got 503 with "Node commit-N stopped while it had this large request in hand". No node had stopped.

## Cause

A heavy request isn't passed on by a node that died with it, lest it end the next one too. `HeavyCalls` took one missed ping of 700 ms for that death.

## Fix

It pings three times. A process that has ended fails them all at once, and a slow one gets 2.1 s. Silence can't tell slow from dead, so the 503 that remains says that it may be either.

## Cost

A heavy request to a frozen node gets its 503 about 1.4 s later.

## Test

`HeavyWorkTest.heavyWriteIsSavedThoughItsCommitterMissesTwoPings`.
