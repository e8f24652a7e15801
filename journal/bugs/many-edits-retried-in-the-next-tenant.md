# A retry of `Almanac.edit` was saved in the next tenant of that name

Names: java4-6
State: fixed

## Who found it

A model, as a tester of 0.4.0.

## How it showed

With the admin token, a reply was lost, the tenant was deleted and its name used again. The retry wrote the first customer's row into the second's table.

## Cause

`TenantIds` went by a call's path, and `/v1/edits` names no tenant there.

## Fix

`ManyEdits` adds the tenant's id to each edit that lacks one, for `almanac apply` too. The edit's object keeps the id, and so does the client for a key whose outcome is open. An id that was only out of date is replaced, unless an edit of that call may have reached the tenant. A later process can't know the id for a key of the caller's own, unless the edit has `tenant_id`: that is admins-retry-in-the-next-tenant.

## Test

`TenantIdsTest.oneOfManyEditsIsNeverRetriedInTheNextTenant` and `parsedEditIsTiedWhileItsOutcomeIsUnknownAndANewOneGoesToThePresentTenant`. Both failed without the fix.

## Cost

With the admin token, one request for each tenant that a client first edits, and 31 bytes for each edit.
