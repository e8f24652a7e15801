# The admin's late retry of a write is saved again in a tenant that was made again

Names: core3-6
State: open

## Who found it

An independent tester, which is a model. A model looked for a fix.

## How it showed

An upload was saved with the admin token. Its tenant was deleted and made again, and the same request under the same key was saved a second time.

## Cause

A tenant's deletion erases its tables' outcomes. The tenant's own tokens are revoked, so only the admin's gets that far.

## Fix

None. The very same requests come from an admin who deletes a tenant, makes it again and runs the same loading script. Keeping the outcomes would tell that script "saved at version 1" while the new tenant has
no such table, which is a loss where this is a repeat. Keeping only the keys, and refusing them, gives the retry a second outcome all the same. `PurgesTest` holds that the keys are free again.

## Cost

None.

## Test

`RemadeTenantsTest.adminsRetriedUploadIsNotSavedAgainInTheNextTenant`, which is expected to fail.
