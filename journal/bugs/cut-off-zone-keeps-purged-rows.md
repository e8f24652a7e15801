# An erasure counted as done while a node that was away had the rows

Names: cut-off-zone-keeps-purged-rows
State: fixed

## Who found it

A model, by comparing the manual's promises. Another model fixed it.

## How it showed

A remote zone was cut off, and a table was purged. `almanac_erasure_pending_tables` fell to 0 while the zone kept the rows and served them. The same held for a serving node or a builder that was down, and for a copy that was stuck at an earlier version.

## Cause

The cleaner ended an erasure once the store had nothing left. It asked no other node.

## Fix

Before it ends an erasure, the cleaner asks every member that serves or builds (`Unerased`). A node answers once its mirror has the purge and it has deleted what its last run left. It names the tables whose copies are still from before their purge, and only those go on waiting. A node that doesn't answer holds up all erasures, since the map doesn't say which tables it once held.

The question is a new message, so at level 6 the cleaner only requires that each such node is in reach.

The zone still serves the rows during the cut, since it can't learn of the purge: see [rows-of-a-deleted-tenant](rows-of-a-deleted-tenant.md).

## Cost

A node that is down keeps every erasure pending until it returns or is removed, so `AlmanacErasureLate` fires after half an hour. The bytes leave the other nodes as soon as before.
A round of the cleaner that could end an erasure makes one call to each such node, and may wait 5 s for one.

## Test

`PendingErasuresTest.remoteZoneKeepsItPendingUntilItsCopiesHaveTakenThePurge` and `nodeThatIsDownKeepsItPendingUntilItIsBack`. All six cases failed without the fix.
