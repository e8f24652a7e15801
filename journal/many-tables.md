# Many tables, without going over them

Written by a model.

Each Java client asks every 15 s which placements have changed. That went over every table, and so did the status and each round of the balancer.

## What was built

- The mirror logs the last 50,000 changes of placement. A poll from before that, as a client's first, still reads all.
- It counts the placements that have the same bytes, and how many of their tables exist. The status works on those groups, and on the few tables that are loading.
  Caching the scan's result until the next change would have been simpler, but is of no use while tables are being made.
- Records of one group share their bytes and their decoded value.
- After an empty plan, the balancer plans again when a placement, a node or the traffic has changed, and otherwise once in twelve rounds. In a profile of the idle builder, most samples were the balancer's.

## Figures

200,000 empty tables with one copy, on five nodes that shared four cores of a machine with a load of 67 to 90. One run each.
The first run came just after the tables were made and the second after a restart, so only the heaps of the store and the serving node compare.

| | Before | After |
|---|---|---|
| A poll with no change | 187 ms | 6 ms |
| The status | 977 ms | 14 ms |
| The idle builder's cores | 0.16 | 0.12 |
| The store node's heap | 143 MB | 101 MB |
| The serving node's heap | 381 MB | 317 MB |

2,000 imitated clients had a p99 of 1.3 s in their first 15 s, which was not traced, and of 5.6 ms in the next.

## What failed

Giving store nodes only a share of the map, as serving nodes have, takes a few lines. But a node checks an unmarked store against the tables' pointers, so a store node with an empty disk
waited without end where it should have named the cause, and two cases of `EmptyStoresTest` failed. Store nodes need another node's verdict on that first, which [came later](dormant-copies.md).
