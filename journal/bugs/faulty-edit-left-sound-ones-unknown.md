# One faulty edit left a tenant's sound edits unknown for good

Names: try-client-4
State: fixed

## Who found it

A model, as a tester of the fix of java4-6.

## How it showed

With the admin token, and a remembered id of a tenant that had been made again, a sound edit beside a faulty one got `Unknown` in each retry. The tester also found `almanac apply` three to four times as slow for 1,500 tenants.

## Cause

The fix of java4-6 brought both. Any result but `tenant_changed` counted as having reached the old tenant, even a refusal that came before the id was checked. The ids were asked for one after another.

## Fix

Only a commit or a lost reply keeps the other edits of its request from the present tenant. An edit that got a 429 or a 5xx stays tied to the id that it was sent with, as a single write does, since its tenant may be replaced while it waits. If that id was old, it ends as `Unknown`. The ids for a request are asked for 32 at a time.

## Test

`TenantIdsTest.editThatFailsBeforeItsIdIsCheckedLeavesTheOthersFreeToGoToThePresentTenant` and `idsOfManyTenantsAreAskedForSideBySide`.

## Cost

Up to 32 short-lived threads and connections while ids are asked for.
