# Files that no table named kept a serving node from becoming ready

Names: upkeep-5
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A node with its disk 58% full missed the replaces of its tables. At its start it filled the disk, and 3 of 8 copies never loaded.

## Cause

Leftovers were deleted only once every copy had loaded, and the copies waited for the leftovers' room.

## Fix

They also go once every copy has loaded or failed, if one found the disk full. Deleting them after any failure was dropped: a short outage of the store at a start would cost the node all its files.

## Cost

A copy that didn't fit fetches again what it had of its files.

## Tests

`TimelyLookupsTest.nodeWhoseDiskIsFullOfFilesThatNoTableNamesBecomesReady`, which failed before the fix.
