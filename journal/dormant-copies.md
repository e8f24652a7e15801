# Dormant copies, and a smaller mirror

A model designed and measured this.

**Problem.** An idle table took 1.6 KB of a serving node's heap and 420 bytes of a store node's, against targets of 500 and none. The mirror's two records were about 700 bytes of that, by counting their objects, so
putting copies to sleep could not be enough.

## The design

| Question | Options | Chosen |
|---|---|---|
| Where a dormant copy's bytes are | In the store, which is simplest but fails while that is down. In the file for spilled bytes, whose slots each cost some 400 bytes of heap until the collector frees them. In a file whose slots are plain numbers | The last |
| A commit to a dormant table | Note it, and catch up later. Or wake at once | Wake. A dormant copy is then always at the mirror's pointer, so freshness, purges and drops need no new rule, and a wake never needs the store |
| When to sleep | Soon, or only under pressure | After five minutes, or least recently used first once copies pass three quarters of their room. By my sums, sleeping after a minute would make 2% of the main job's lookups wakes, which is its p99 |
| Which copies | All, or those without mapped files | Those without, up to 1 MiB. Beside larger ones a copy's heap counts for little |
| The mirror | Arrays of primitives, or one entry for both of a table's records | One entry, whose pointer is decoded for each read. Nodes with a share keep no sorted index |
| Store nodes | An earlier try failed, since a store without a mark is checked against the tables' pointers | It fetches a whole map for that one check |

## Figures

500,000 tables of 50,000 tenants, one in fifty with a row, on five nodes that shared four cores of a busy machine. One run each.

FIGURES

## What is left

- The file doesn't outlast the process, so a restart reads every small table from the store. With 500,000 copies on one node, a cold start of all five nodes took about a minute.
  A restart could instead scan the old file, and keep the copies whose pointers haven't moved.
- Every node still keeps a record for each tenant and token.
