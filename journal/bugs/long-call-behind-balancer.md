# Behind a balancer, a long call to a frozen node hangs

Names: clients-5
State: open

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

An export whose node froze stayed silent with no error, while HAProxy served other requests.

## Cause

Another node answers the probes, and the client takes that for a sign of life.

## Fix

Partly done: a reply that has begun fails after 60 times `patience` of silence. A read whose reply has not begun by then is sent again, and again at doubling intervals. Its earlier attempts stay open, so a slow read is never cut off. A write whose reply has not begun still waits for the balancer's timeout. A fixed cap there would cut off sound commits that take minutes, and a probe that asks after the very call needs a new route.

## Cost

An export that is silent for 30 s fails even if its node is well. A sound read that takes over 30 s to begin is worked on twice, and three times past 90 s.

## Test

`SilenceTest.silentExportFailsThoughProbesAreAnswered`, `readWhoseReplyNeverBeginsIsRepeatedThoughProbesAreAnswered`, which hung before the fix, and `writeWhoseReplyNeverBeginsMovesOnThoughProbesAreAnswered`, which is expected to fail.
