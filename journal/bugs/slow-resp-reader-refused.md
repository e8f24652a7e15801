# A slow reader of a deep pipeline was refused

Names: try3-2, try4-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A RESP client that wrote far ahead and read slowly but steadily got `-TOO_LARGE`. Before the fix of reads-7 it was only held back.

## Cause

The kernel reports room only once a good part of its buffer is free, so for seconds at a time a slow reader looks like one that reads nothing.

## Fix

At the limit, or at its tenant's share, the connection stops reading. It refuses only at the moment when it would end the connection anyway, after 30 to 60 s without room to write.
A first fix refused after 25 s, and a second tester showed that this still cut off a reader of 50 kB a second.

## Cost

A pipeline past the limit, whose replies aren't read, gets its error after 30 to 60 s instead of 1.

## Test

`RespPipelinesTest.clientThatIsFarAheadWithItsWritesAndPausesIsOnlyHeldBack`, which failed before the fix.
