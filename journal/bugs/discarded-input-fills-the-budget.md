# What refused RESP connections still sent made a node refuse every other tenant

Names: try28-5; invariant 9; S15, S16
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

On a serving node of 256 MB, one connection pipelined lookups of 64 MB and read nothing. Then 150 open connections of the same tenant pipelined small lookups. Another tenant got 429 for 430 of 580 lookups of one row, as did `/metrics`.

## Cause

The tenant was past its share, so the small pipelines were refused. A refused connection reads on for 10 s and throws that away, so that its client can get to the error.
`IdleConnections` took those bytes for an unfinished request, and forced a charge of 64 KiB for each connection. That is over 9 MiB which nothing held, where about 5 MiB are kept for light work.

The first suspect, the forced charges in `RespConnection.chargeBuffers`, was not the cause.

## Fix

A connection that throws its input away is charged only its own 8 KiB. Many hundreds of those [can still fill the budget](idle-connections-fill-the-budget.md).

## Cost

Over TLS, the part of a record that such a connection holds is uncounted until it closes.

## Test

`LoneRequestsTest.whatRefusedConnectionsStillSendTakesNoRoomFromOtherTenants`, which got 429 before. In the tester's case all 524 lookups are answered. No independent tester has tried the fix.
