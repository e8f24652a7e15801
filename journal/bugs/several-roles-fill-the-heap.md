# A node with several roles ended short of its limits

Names: invariant 9; roles-1
State: fixed

## Who found it

A model, by adding up the bounds. Another model showed it with a script, and fixed it.

## How it showed

The docs give 256 MB as the least heap of any node that doesn't build. One with the other four roles and full caches ended at 24,854 tables, and in a second run at 30,245. Its limit was 39,000.

## Cause

Each role took the shares of a node that has no other: half of the heap for tables, a third for objects, a third for requests, and several eighths for caches. A pointer node also holds the map twice.

## Fix

`HeapShares` has all of them, and they are [smaller with several roles](../../engine/README.md#tables-that-a-heap-can-hold). A first try left requests a quarter of the heap. The node then refused tables at 9,107, but near its limit of objects 36 lookups of 3 MB ended it.
The likely reason is that ZGC gives such buffers whole pages of 2 MB. Requests have an eighth now. In one run the node then reached both limits, took that load with 155 MB in use, and answered 200, 429 or 507. A builder with other roles was [run full later](several-roles-refuse-large-requests.md).

This left the shares of a node with one role unchanged. Those of a serving node passed its heap, and were [cut later](full-serving-node-ends.md).

## Cost

With several roles, a heap holds a quarter to two fifths as many tables, three eighths as many objects, and a quarter as much cache. The largest request is three eighths of what it was, [now only on a full node](several-roles-refuse-large-requests.md). A builder that is also a pointer or store node has half its former
tables and budget, and a fifth of the objects. Not timed.

## Test

`HeapSharesTest` adds up the bounds of every set of roles at its least heap. Only the script shows a real heap.
