# One slow RESP pipeline made a node refuse every other tenant

Names: try25-1; invariant 9; S15, S16
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

On a serving node of 256 MB, one connection pipelined eight lookups of 64 MB each and read 80 kB a second. From a second later, 45 of another tenant's 50 lookups of one small row got 429, as did `/metrics`.

## Cause

The buffer into which a connection [reads ahead](resp-deep-pipeline.md) grows by half at a time. Beside a large lookup it [counted as light work](lookup-that-waits-for-itself.md), so it could take the last free byte.
It was also charged only after it had grown, and without room the charge was forced.

## Fix

A large buffer of commands grows as heavy work, which leaves the sixteenth of the budget that is kept for light work. A connection that reads ahead takes the room for the next step before it reads, and without room is held back.
A step of more than 256 KiB is never forced: the commands that have yet to run are dropped, and an error follows the replies.

## Cost

A pipeline behind a lookup that nearly fills the budget is held back sooner. When a client closes its side, all that the socket holds is read at once, so at its tenant's share such a pipeline may end with an error.

## Test

`LoneRequestsTest.pipelineBehindALargeUnreadReplyLeavesRoomForOtherTenants`, which got 429 before. In the tester's script all 50 lookups are answered.
