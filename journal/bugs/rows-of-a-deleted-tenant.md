# A tenant that was made again under an old name read the deleted tenant's rows

Names: reads-2, guards-6, rows-of-a-deleted-tenant
State: open for the admin's and all-tenant tokens at a node that is cut off. It is fixed for tenants' own tokens

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A serving node was paused while a tenant was deleted, made again and given a table of the same name. It then took the new tenant's token, and answered with the old tenant's rows until it had loaded the new table.
The new tenant's history also began with the old one's drop, and named the token that had made it.

## Cause

Nothing tied a copy's view to its tenant. A mirror that lags applies the drop and the new table in one step, so the copy only got a new target. A copy that was loading missed even a drop that it was told of.
A forwarded lookup named only the table.

## Fix

A copy discards its view, and whatever a running load brings, as soon as its table is gone or its last target is older than its tenant's record.
That happens in the mirror's listener, and other threads see records before listeners run. So a token is recognised only once the listeners have had its batch. Checking the tenant at each lookup was dropped: it needs the same rule for a mirror that is loaded whole, in any order.

A forwarded lookup carries the generation of the tenant's record. A holder that is behind it waits or refuses. So does one that knows of a later tenant, since otherwise a node that lags would get the new tenant's rows with the old one's token. That direction was found while fixing.

The history stops at what a tenant's deletion left. It tells that by its shape, so tables that are already stored are covered.

## Cost

One more field in the lookup between nodes, and one more read of the mirror for each commit at a copy and each forwarded lookup. A node that is cut off while a tenant is made again can't forward that tenant's lookups until it is back.
Such a node still answers the admin, and tokens for all tenants, from its own old copy, labelled stale.

Release 0.4.0 names such a node in the deletion's reply, and gives tenants' tokens [a lease](../token-lease.md). The other tokens have none, so that enrichment outlasts any outage.
Having the deletion wait for every node would let one lost machine block it.

## Tests

Five in `FormerTablesTest`, in the simulation. All failed before the fix. None shows the race between threads, since the simulation has one. `nodeThatMissedTheDeletionOfATenantIsNamedAndRefusesItsTokensAfterTheLease` covers the lease.
`nodeThatMissedTheDeletionOfATenantShowsItsRowsToNobodyAfterTheLease` is expected to fail.
