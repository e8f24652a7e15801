# Whole-table copies, beside sharded ones

**Problem.** A table can have 300M rows, and a lookup of many keys must come from one version.

**Measured** (a spike, 100M rows of 27 bytes): 28 bytes a row in mapped hash files; 200 ns a key in batches and 700 ns
singly, on one core. Valkey took 70 bytes a row and PostgreSQL 92. So the largest table is 9 GB, and the whole load of
600,000 keys/s is a fraction of one core.

**Reasoned, not built.**

| | Whole table | Sharded by key |
|---|---|---|
| One version for 100 keys | Read one reference | Shards switch at different moments: keep old views and agree on a version |
| p99 of 100 keys | One node's | The worst of up to 20 |
| An edit reaches | 3 nodes | Every shard, if only to move its version |
| A replace | 9 GB to each of 3 nodes | The same bytes over more links: faster when the network is the limit |
| Largest table | One node's memory | The cluster's |

**Chosen.** Whole tables, and more copies for a hot one. Files are already partitioned by hash, so sharding could be added
for tables that outgrow a node with no change of format.

## How a copy follows

A copy never replays commits. It reads the pointer's snapshot, fetches the files that it lacks, and publishes a new view. So
there is no order to get wrong, and a copy that was away for a week does the same as one that missed a commit. This works
because the committer merges small runs as part of its commits, which keeps every snapshot's list short. The pointer also
says how many bytes before the snapshot came with it, so the usual step is one ranged get.

Large files are the workflow's only durable state, each its own checkpoint. Small tables live on the heap and are fetched
again after a restart, so they cost no file, map or sync.
