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

| | Result |
|---|---|
| The serving node's heap, of 700 MB, with 97% dormant | 249 MB, and 17 when empty: 487 bytes a table, with the tenants and the copies that were awake |
| The store node's | 45 MB, for its tenants and objects. It has no record of a table |
| A lookup that wakes its table, over HTTP, median and p99 | 0.67 and 4.3 ms; the next 0.21 and 0.47 |
| Idle cores: serve, pointer, store, commit | 0.08, 0.12, 0.07, 0.07 |
| The idle builder's | 0.39 and 0.51 at first. 0.22 once the cleaner looked only at changed tables, which still misses the target of 0.2 |
| 2,000 imitated clients that poll the placement, p99 of each 15 s | 25, 11 and 7 ms |

I had guessed that the balancer kept the builder busy, and made it plan less often, to no effect. A profile showed the cleaner, and the collector moving its list of all pointers, which were now decoded for each round.

## Across a restart

The file now has a name. Each slot starts with its own position, so a scan finds the sound ones after any damage, and each copy names its pointer. A restart keeps those that equal the mirror's, and zeroes all else.
An index beside the file would start sooner, but would have to be kept right through a crash.

| 500,000 tables, five nodes on four cores, one run each | Before | After |
|---|---|---|
| The serving node alone | Not timed | 11 s |
| All nodes | 65 s | 42 and 39 s |

About 25 s of that is the pointer node, which builds its map three times, and decoded every placement each time. It now decodes each kind once, which was not timed alone.
A later start of all, on two cores with tight heaps, took 155 s, and was not traced.

**A heap of 48 MB** took 35,066 tables, and then ran out at every restart. I blamed the decoded map and the 3,000 copies that are read ahead, mended both, and it still ran out. The dump had 35,066 copies, nearly all
empty. A node with a share sorts its tables' names in a stream, and an iterator over a sorted stream takes all elements through the later steps at once. With a lazy listing, four restarts of four succeeded, in 4 to 11 s.

**2,000 real Java clients,** each with its own tenant's token, followed the placement through one committer. A poll's p99 was 15, 25 and 21 ms in three spans of 15 s, with clients and nodes on two cores.
A client whose token reads all tenants still fetches all tables at its start.

**The idle builder** took 0.26 cores, of which 0.14 were the full collection that it ran every minute. That now runs every five.

## What is left

- The pointer node's three maps at a cold start.
- Every node still keeps a record for each tenant and token.
