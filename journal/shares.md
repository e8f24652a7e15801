# A serving node follows only its own tables

**Problem.** Every node mirrored every swap and every table's records, about 700 bytes a table. With 60 serving nodes edits were visible 60% later than with 5.
[The figures](runs-on-many-machines.md#a-hundred-serving-nodes-and-a-million-tables) have the machines.

## The feed

The pointer service gives such a node a view of the map in which other tables' records are absent. So the mirror needed no new logic: a table that leaves is two deletions, and one that comes
is its placement with the current pointer repeated. Holders are worked out as an entry is applied, because the map of a later moment would be wrong for an answer that stops halfway.

A barrier needs the mirror to reach a revision that may hold nothing for it, so a reader with no news hears the revision after 20 ms.

## Other tables

| Option | |
|---|---|
| Every placement on every node, packed | About 16 bytes a table, and simplest. But it grows with the cluster |
| Ask the pointer service | Lookups must go on without it |
| Subscribe to tables as they are asked for | State for each reader in the pointer service, and again not without it |
| A cache with a lifetime | A new table stays missing for that long, and hot entries are asked for again and again |
| **Ask a node with the whole map, and remember until the feed says otherwise** | Chosen |

Every node still hears of each creation, drop and move, as a deletion, and of every upload's and claim's record. Those are far rarer than commits.

The node that answers may be behind the one that asks, and with the pointer service frozen it stays so. Demanding the asker's revision would then fail. It is enough that the answer is no
older than the last such news of that table, which is kept in 4,096 buckets by hash.

## What it gains

The same commit with and without the filter, one run each on the same machines, at ten times the traffic on 20 serving nodes:

| | Whole map | Share |
|---|---|---|
| A bare echo: median, p99, ms | 3.9, 17.5 | 3.7, 15.3 |
| Edit acknowledged: median, p99 | 49, 314 | 29, 163 |
| Edit visible | 104, 480 | 72, 226 |
| Lookup | 3.9, 31 | 4.1, 27 |
| A serving node's cores, and heap in MB | 1.17, 234 | 1.07, 150 |

## What is missed

**The guards at ten times.** A lookup can't beat the echo's p99 of 15 ms. An edit crosses six links before it is seen, which is 22 ms at the median and up to 90 at that p99. It takes 72 and 226.
The rest is not traced. About 20 ms of the median are pauses by design: between packs (9 ms apart with 10 committers), the feed's rounds (6) and the reader's (10). No process used 2 of its 4 cores, and the pointer leader
used under 1.6, so the Raft group is not the limit and was not divided.

**The p99 with a million tables.** Edits stalled for 0.45 and 0.8 s, about four minutes apart. At the second, all three members wrote their snapshots of 176 MB, and a follower stood for election because the leader had been
silent for 340 ms. The image was built in one growing array, which is the suspect. It is now written in pieces, and that has not run at this size. Members also still take their snapshots at the same moment.

A wrong turn: the first run's tails of several seconds were the measurement's own. It counted heaps, which stops a node, while generators that had started late were still timing.
