# Two tenants' stalled tables fail slow lookups in healthy ones

Names: try-client-7
State: open

## Who found it

An independent tester, which is a model.

## How it showed

A node died with the only copies of two tenants' tables. A client with local tables then failed lookups of 10,000 keys in a third tenant's healthy tables after 40 ms, with "A part of the cluster is down".

## Cause

[`Stalls`](enrichment-in-partial-outages.md) took any two tenants' stalls for a fault of the whole cluster. It then gave 40 ms to each table that the client had never read, and no retry to any other.

## Fix

A model took most of that guess out. Only *unknown* tables count, which the client has neither read nor found in the placement, and the conclusion holds only for other unknown ones. So lost copies fail no other table's lookups, and no stall fails those of a table that is in the placement or has been read.

## What is left

While nodes can't tell whether two tenants' tables exist, as when the pointer service is down, the first lookup of a table that the client's placement lacks still fails if it takes over 40 ms. That is a table without copies, or one made since the last fetch, which comes every 15 s. Once its late answer has come, the table is known.

Deleting the rule was weighed. Nodes hold the lookups of unknown tenants in such an outage, so each event of a new one would again stop [a pipeline](../pipelines-through-faults.md) for 2 s. A cure needs nodes to say what a lookup waits for.

## Test

`PartialOutagesTest` has `stallsOfOtherTenants…` and `tablesWhoseCopiesAreLostCutNoLookupShortInANewTable`. `slowFirstLookupOfANewTableIsWaitedForThoughUnknownTablesHaveStalled` is expected to fail.

## Cost

Each known table that no node can answer waits for one whole deadline. Past 64 such tables, each lookup in the others does, as in 0.4.0.
