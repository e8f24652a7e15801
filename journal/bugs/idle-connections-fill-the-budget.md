# Idle connections beside one very large request make a node refuse every tenant

Names: resp3-1; invariant 9; S15, S16
State: fixed

## Who found it

A model, which read the code while it fixed [a bug beside it](discarded-input-fills-the-budget.md).

## How it showed

On a serving node with a budget of 32 MiB, a RESP client left a reply of 29.5 MB unread and opened 600 more connections. Another tenant's lookup of one row got 429.

## Cause

A lone request may take all but a sixteenth of the budget. Connections with no request in hand were charged with or without room, and closed only once they held a quarter of it.
So those that came after the large request could take the rest: 8 KiB each, and up to 64 KiB more for an unfinished request.

## Fix

While requests fill the budget, connections may grow by half of that sixteenth. Past that, whoever has added the most loses the oldest.
Closing idle connections whenever the budget is short would let one tenant's lookup close other tenants' connections. Keeping a quarter free for them would give 413 to requests that are served today.

## Cost

HTTP connections have no one token, so they count as one owner, with those that have none.

## Test

`LoneRequestsTest.idleConnectionsLeaveRoomForOtherTenants`.
