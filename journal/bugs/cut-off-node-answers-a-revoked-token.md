# Nodes that were cut off answered a revoked token for ever

Names: audit-7, guards-known31, test3-oper-7, cut-off-node-answers-a-revoked-token
State: open until the lease ends for tenants' tokens, and for the whole cut for the others

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

Two serving nodes missed a revocation, and then reached only each other. Both went on answering the token, labelled stale. The revocation had got a plain 200.

## Cause

A node sees the same silence with and without a revocation, and the contract had it go on answering. The announcement ignored the nodes that didn't reply.

## Fix

The reply names them in `unconfirmed_nodes`, and tenants' tokens have [a lease](../token-lease.md). Until that ends, such a node still answers. All-tenant tokens have none, by the contract.

A later tester, which is a model, showed that the reply leaves out a node that was removed while it was cut off. That is open too. To name such nodes would list every dead machine that was ever removed, for good.

## Tests

`RevocationsTest.nodesThatAreCutOffTogetherAreNamedAndRefuseTenantsTokensAfterTheLease`, `StrandedNodesTest.restartInAnOutageRenewsNoLeaseOfTokens`, `AbsentNodesTest` on real processes, and the simulation's `Revoker`.
Both tests of `MissedRevocationsTest` are expected to fail. One wants a tenant's token refused within 30 s, and the other a token for all tenants after the lease.
