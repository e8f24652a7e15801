# Parts, copies and filters of ranges took heap without a limit

Names: the gaps in open-uploads-fill-the-heap and small-tables-fill-the-heap
State: fixed

## Who found it

A model, by reading and with a throwaway script. A model fixed it.

## How it showed

30,000 small tables, each with an edit, worked on one serving node of 256 MB, also after it was killed. They took 156 MB, of which about 3.3 KB for each copy was outside any bound, so about twice as many would end it at every start.
That was worked out, as was the rest: a tenant could have 10 million records of parts on every node, and each table of ranges a filter of up to 64 MiB on each copy.

## Cause

No limit counted them. The pointer service's feed also took 64 MiB whatever the heap.

## Fix

A node whose records and copies take half of its heap marks itself in the map, and committers then answer 429 to new tables. Uploads that are open still end. Unloading idle copies would hold more tables, but the records
would still need this limit. The records of parts have 48 MiB in the cluster, shared as the budget is, are no longer kept decoded, and are all deleted in the cleaner's next round.
A filter of ranges counts among what copies hold, and a copy that has no room for one answers without it. The feed takes at most an eighth of the heap.

## Cost

Two new limits, and a new record, `full/NODE`. One full node stops every tenant's new tables. Lookups without a filter are slower.

## Test

`HardQuotasTest.nodeWhoseHeapIsFullStopsNewTablesAndNothingElse`, `BoundedUploadsTest.recordsOfOneTenantsPartsStopAtItsShare` and `CopyRangesTest`.
