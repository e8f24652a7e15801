# A late retry deleted a tenant that was made since, or brought a deleted one back

Names: the second and third cases of core3-6; try9-1, try9-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A tenant's deletion got 404. The tenant was then made, and a retry under the same key erased it. A retry of a tenant's making, after its deletion, made it again.

## Cause

Only a deletion that found its tenant left its key behind.

## Fix

`TenantKeys` keeps the keys of a name's makings and missed deletions, as long as other keys last. At first it forgot all but the latest 100. It now forgets none, and the 1,001st gets 429 (`TenantKeysTest`). A key that was used for the other of the two requests gets 422.

The first version also kept the keys of makings that found the tenant. A tester showed that jobs which each make sure of their tenant then got 503 from their swaps on one record (try9-1), and pushed a missed
deletion's key out of the list (try9-3). Such makings save nothing again, and their retries are [told by the tenant's id](admins-retry-in-the-next-tenant.md).

## Cost

A tenant that is made under a key keeps one more record in the map.

## Test

`RemadeTenantsTest.retriedDeletionThatFoundNoTenantSparesOneMadeSince`, `jobsThatMakeSureOfTheirTenantAtOnceAllSucceed` and `retriedMakingBringsNoDeletedTenantBack`.
