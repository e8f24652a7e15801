# The rows of an expired dry run outlasted a purge, and the deletion of their tenant

Names: expired-dry-run-outlasts-its-purge
State: fixed

## Who found it

A model, by reading, beside [never-a-table-forgets-its-rows](never-a-table-forgets-its-rows.md). Another model ran it, found the second case, and fixed both.

## How it showed

A name had only had a dry run. After 30 hours its purge answered 404, and the sample rows stayed in the store. They also stayed if the tenant was deleted. This was shown in the simulation.

## Cause

Such a name was forgotten when its outcomes expired. But those only become garbage then, and garbage stays for another history.

## Fix

A purge now always erases, and a name without a table or an upload only decides that it answers 404.
The cleaner first lets go of such a name's objects, and deletes its pointer only once they have been swept. So a tenant's deletion still finds it.

## Cost

The purge of a mistyped name starts an erasure, as any other does. Its message has one more field. A name that is no table counts among the tenant's 10,000 for a little over a history longer.
A tenant's deletion doesn't find a name that an earlier release has already forgotten. Those rows are swept within a history or so of the upgrade.

## Test

`PurgedUploadsTest.soItDoesOnceTheirOutcomeHasExpired` and `soDoesTheDeletionOfItsTenant` failed before the fix.
