# A row over 256 KiB in a shard on the disk got 500

Names: copies-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

On nodes that were short of memory, each node that lacked the row's shard answered 500. Its holders and small rows were fine.

## Cause

The cache of rows had a limit of its own, that of a light lookup. So a holder said "too many bytes" to a call that allowed 64 MiB, which its caller takes to be impossible.

## Fix

The cache takes the caller's limit, as the files behind it do. That also covers many small rows that are measured at a hot holder and copied from a cold one.

## Cost

None.

## Test

`ShardLookupsTest.largestRowsOfShardsOnTheDiskAreReadAtAnyNode`, which failed without the fix.
