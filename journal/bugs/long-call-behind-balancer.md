# Behind a balancer, a long call to a frozen node hung

Names: clients-5, links-1
State: fixed

## Who found it

An independent tester, which is a model. Models fixed it.

## How it showed

An export whose node froze stayed silent with no error, while HAProxy served other requests. So did restores and uploads: four of six still waited after 90 s.

## Cause

Another node answers the probes, and the client took that for a sign of life.

## Fix

A reply that has begun fails after 60 times `patience` of silence. A read whose reply has not begun by then is sent again, and again at doubling intervals. Its earlier attempts stay open, so a slow read is never cut off.

A write is asked after. Each node knows the keys of the writes that clients have sent to it and that it has yet to answer, and `GET /v1/in-hand` has any node ask all. While a long write's file doesn't move, the client asks every ten times `patience`. After five questions in a row that found no node with it, the attempt ends as one at a frozen node does, and the next has the same key. A stream that can't be sent twice then fails with `file_changed`, whose outcome is unknown if all of it had left. The run on a cluster showed that a stream which throws once it is closed was tried until the deadline instead, so that counts as used too.

Sending a write again beside its first attempt, as for reads, was dropped after reading what a builder does with it. It builds both, so a sound upload of minutes would need the scratch disk and the quota two or three times over, and a stream would be opened twice. A fixed cap would cut off sound commits.

## Cost

An export that is silent for 30 s fails even if its node is well. A sound read that takes over 30 s to begin is worked on twice, and three times past 90 s.

A new route, and a new call between nodes: one to every node each 5 s for each write that waits. Each keyed write enters and leaves a map, which was not measured. An answer that can't tell counts as a sign of life, so a write still waits for the balancer if the cluster is of an earlier release, a proxy refuses the route, or the token is revoked meanwhile. A request that a proxy holds back for 30 s while none of its file moves is sent again, with twice the wait.

## Test

`SilenceTest` and `InHandTest`. `readWhoseReplyNeverBeginsIsRepeatedThoughProbesAreAnswered` and `writeWhoseReplyNeverBeginsMovesOnThoughProbesAreAnswered` hung before their fixes.
