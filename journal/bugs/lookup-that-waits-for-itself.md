# A large lookup competed with its own connection or message

Names: invariant 9; S16
State: fixed

## Who found it

A model suspected the 429 by reading. Another model showed it, found the closed connections on a cluster, and fixed both.

## How it showed

On an idle serving node of 256 MB, a RESP `LOOKUP` of 45 to 60 MB lost its connection in the middle of the reply, in three of six tries, when the client paused for a second before it read. HTTP answered the same lookups.
With a budget of 32 MiB, one with 4 MB of keys and 20 MB of rows got 429, as did one with 20 MB of keys. Neither can ever fit. The relayed case was shown only in the simulation: it takes a copy with a smaller budget than the node that asks.

## Cause

As in [writes](request-that-waits-for-itself.md), one request had two charges, and `Budget` took each for the tenant's other work.

## Fix

A lookup's charge is opened beside its connection's buffer, or beside the message that relays it, so their sum decides between 429 and 413. A connection's buffers don't wait for the lookup whose reply is next, and count as light while they are no larger than it.
A command whose buffer alone can't fit gets 413. With the same budget as above, the cluster's lookups then all came whole.

## Cost

A connection that is sending a large reply may use the part of the budget that is kept for light work.

## Test

`LoneRequestsTest.lookupNeverWaitsForItsOwnConnection`, whose four cases all failed before, and `HeavyWorkTest.relayedLookupThatACopyCannotHoldBesideItsMessageIsTooLarge`, which got 429.
