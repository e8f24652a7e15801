# A node that reaches no other answers a revoked token

Names: guards-known31, cut-off-node-answers-a-revoked-token
State: open. No fix is known: the node sees the same silence with and without a revocation, and the brief has it go on answering

## Who found it

Independent testers, which are models. A model looked for a fix.

## How it showed

A serving node that was cut off from all others answered a token 30 s after its revocation, with `stale: true`.

## Cause

No message reaches it, so it sees the same whether or not the token was revoked.

## What was tried

The argument was checked, and holds. To refuse this token the node would have to refuse all of them after some silence, and invariant 6 has a copy that is only cut off keep answering. It has only rows from before the cut, which the token was allowed to read, and it can commit nothing.

## Tests

`TimelyLookupsTest.nodeThatReachesNoOtherRefusesARevokedToken`, which is expected to fail.
