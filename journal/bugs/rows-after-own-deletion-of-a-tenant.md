# A client gave a tenant's rows as fresh after its own `deleteTenant`

Names: test3-clients-10
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

With local tables, 18 of 30 lookups straight after `deleteTenant` found the row.

## Cause

The deletion gives no version, and the client noted nothing of it. Followers hear of it up to 25 ms later.

## Fix

A model fixed it. Each table of that tenant which the client has read or written counts as denied, as after `table_not_found`. Its rows are then taken only once they are known to be current.

## Test

`DropsTest.lookupsFindNoRowOfATenantThatTheClientHasDeleted`.

## Cost

If the tenant is made again, the first lookup of each such table may take one more request.
