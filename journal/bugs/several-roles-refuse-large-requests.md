# A node with several roles refused requests that it had room for

Names: invariant 9; caused by the fix of roles-1
State: fixed

## Who found it

A model, by reading. Another model showed it on a cluster, and fixed it.

## How it showed

A node with all five roles and 512 MB, the default on a machine of 2 GB, held 408 tables. A lookup of 60 MB, which is within the limits, got 413. The earlier build of 0.2.0 answered it.
Clusters of `almanac up` have one role a node, and were not affected.

## Cause

[The shares for several roles](several-roles-fill-the-heap.md) kept room for a full map and a full list of objects at all times, and at every size of heap.

## Fix

The default budget is what it used to be, a third of the heap or on a builder a quarter, until tables or objects fill a quarter of their share. It then falls evenly to the size that a full node has room for. A node resizes it four times a second.

That node answered the lookup. It lived through large lookups, uploads, exports, purges, edits and long polls of eight tenants at once, with the larger budget, and again when it was full at 9,483 more tables. Its list of objects was not full.
A node of 256 MB with the four other roles and 2,208 tables, just short of where its budget begins to fall, lived through that load without the uploads, exports and purges, twice.

## Cost

A node that is more than a quarter full still takes smaller requests than the earlier build did. So a request that it took can get 413 after many tables were added.

## Test

`HeapSharesTest.nodeWithRoomLeftTakesRequestsAsLargeAsOneWithASingleRole`, which fails with the fixed eighth. The sums there are now checked at each eighth of the way to a full node. Only the cluster shows that a running node follows them.
