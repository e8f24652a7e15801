# A tenant's usage showed the tables of the last one with its name

Names: usage-of-a-former-tenant
State: fixed

## Who found it

A model that tested usage on real processes.

## How it showed

A tenant was deleted while it was being read, and made again at once with `reuse_name`. The new one had looked up 84 keys, and its usage said 108. By table, it could see the names of the former tenant's tables that were read in their last two seconds.

## Cause

A copy counts its keys in stripes, which are collected each second, and a round later for a copy that has left. They counted for whichever tenant had the name then.

## Fix

When a copy is withdrawn, its counts are collected at once. On real processes the same script then showed 84.

That left a lookup or an upload that was under way in that very moment, which another model closed. A copy's counters, and an upload's, note the revision at which they began, and count for no tenant that was made again since. A copy whose name passes to another tenant takes new counters.

## Cost

One more read of the tenant's record for each report of a copy that has had lookups.

## Test

`FormerTablesTest.usageOfATenantThatIsMadeAgainHasNoneOfTheLastOnesKeysOrTables`, and `lookupAndUploadThatAreUnderWayCountForNoLaterTenant`, which failed without the second fix.
