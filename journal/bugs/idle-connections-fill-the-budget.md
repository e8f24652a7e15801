# Idle connections beside one very large request make a node refuse every tenant

Names: resp3-1; invariant 9; S15, S16
State: open

## Who found it

A model, which read the code while it fixed [a bug beside it](discarded-input-fills-the-budget.md).

## How it showed

On a serving node with a budget of 32 MiB, a RESP client left a reply of 29.5 MB unread and opened 600 more connections. Another tenant's lookup of one row got 429.

## Cause

A lone request may take all but a sixteenth of the budget. Connections with no request in hand are charged with or without room, and are closed only once they hold a quarter of it.
So those that come after the large request can take the rest: 8 KiB each, and up to 64 KiB more for an unfinished request.

## Fix

None was tried. Closing idle connections whenever the budget is short would let one tenant's lookup close other tenants' connections. Keeping a quarter free for them would give 413 to requests that are served today.
Leaving them uncharged needs a measure of the heap's slack.

## Cost

None.

## Test

`LoneRequestsTest.idleConnectionsLeaveRoomForOtherTenants`, which is expected to fail.
