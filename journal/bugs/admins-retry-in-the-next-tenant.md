# The admin's late retry of a write is saved again in a tenant that was made again

Names: core3-6, try9-2
State: open

## Who found it

An independent tester, which is a model. A model looked for a fix.

## How it showed

An upload was saved with the admin token. Its tenant was deleted and made again, and the same request under the same key was saved a second time.

Likewise a request that got `tenant_not_found`, such as a change of limits, takes effect when it is retried after the tenant was made. And the retry of a making that had found its tenant makes a deleted one again.

## Cause

A tenant's deletion erases its tables' outcomes. The tenant's own tokens are revoked, so only the admin's gets that far.

## Fix

None. The very same requests come from an admin who deletes a tenant, makes it again and runs the same loading script. Keeping the outcomes would tell that script "saved at version 1" while the new tenant has
no such table, which is a loss where this is a repeat. Keeping only the keys, and refusing them, gives the retry a second outcome all the same. `PurgesTest` holds that the keys are free again.

Keeping the keys of makings that change nothing [was built, and undone](retries-of-tenants.md). One list for a tenant is contended and overflows, and a record for each key would let the map grow without a bound.
Keeping every `tenant_not_found` needs the same room, and would refuse for a day the job that does as the error says, makes the tenant and tries again. It is kept only for deletions, whose retry destroys data.

## Cost

None.

## Test

`RemadeTenantsTest.adminsRetriedUploadIsNotSavedAgainInTheNextTenant`, `retriedMakingThatFoundItsTenantBringsNoDeletedOneBack` and `changeOfLimitsThatFoundNoTenantIsRefusedAgain`, which are expected to fail.
