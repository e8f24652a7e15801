# A late retry deleted a tenant that was made since, or brought a deleted one back

Names: the second and third cases of core3-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A tenant's deletion got 404. The tenant was then made, and a retry under the same key erased it. A retry of a tenant's making, after its deletion, made it again.

## Cause

Only a deletion that found its tenant left its key behind.

## Fix

`TenantKeys` keeps the keys of a name's latest 100 makings and missed deletions, as long as other keys last. A key that was used for the other of the two requests gets 422.

## Cost

A making that carries a key takes a swap even if the tenant exists, and each such name keeps one more record in the map.

## Test

`RemadeTenantsTest.retriedDeletionThatFoundNoTenantSparesOneMadeSince` and `retriedMakingBringsNoDeletedTenantBack`.
