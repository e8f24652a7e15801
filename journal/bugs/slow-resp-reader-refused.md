# A slow reader of a deep pipeline was refused

Names: try3-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A RESP client that wrote far ahead and read slowly but steadily got `-TOO_LARGE`. Before the fix of reads-7 it was only held back.

## Cause

The kernel reports room only once a good part of its buffer is free, so for seconds at a time a slow reader looks like one that reads nothing.

## Fix

At the limit, or at its tenant's share, the connection stops reading. It refuses only after 25 s without room to write, shortly before it would end the connection anyway.

## Cost

A pipeline past the limit, whose replies aren't read, gets its error after 25 s instead of 1.

## Test

`RespPipelinesTest.clientThatIsFarAheadWithItsWritesAndPausesIsOnlyHeldBack`, which failed before the fix.
