# Staying in the zone, and remote zones

A model designed and built this, and wrote this page. The machine was shared with eight others, at a load of up to 120 on 32 cores, so the counts of bytes and lookups here are sound and the times are rough.
The runs are of [the rig](../experiments/zones/README.md), with every answer checked. None was wrong or lost. "Before" is fdf5a5f0. [Zones](zones.md) has the earlier work on surviving one.

## The problem

Nothing knew of distance. With two copies 80 ms and 200 Mbit/s away (`remote.py`), and a file of 135 MB that takes 76 MB in the store:

| | Before | After | The limit |
|---|---|---|---|
| Home's replace, three in turn | 19.9, 11.8 and 9.4 s | 3.6, 2.5 and 1.6 s | As without the zone |
| Until it is live there too | 20.1, 11.9 and 9.6 s | 7.1, 5.1 and 5.2 s | 3.1 s for the link |
| Bytes that crossed, with 150 edits a second | 163 to 168 MB | 78 to 80 MB | 76 MB |
| Lookups there that crossed | 52% | 0 of 4,626 | |
| In a cut of 15 s, lookups of the busy table that failed | 2,211 of 4,486 | 0 of 4,457 | |
| An edit, from sent until a lookup there saw it: median, p99 | Not comparable, since half were answered at home | 82 and 187 ms | 40 to 120 ms for the feed |

With three zones 10 ms apart (`three.py`), 14% of the lookups left their zone, and now none of 979. A replace sent 330 to 434 MB between zones, and now 157 to 173 MB in four runs of five, where 156 is the least.
The fifth was the cluster's first, with 206 MB. One serving node read 34 MB from other zones, probably since a bulk read is hedged after 200 ms.

## One list of holders

| Option | |
|---|---|
| A second list in the placement, for each remote zone | The feed's shares, the followers and every reader of holders would need to learn of it, and it is a new stored format |
| **One list, and a node's side follows from its zone** | Chosen. The balancer runs once for each side, on a placement that shows only that side. `Holders` filters by the caller's side, so the rebase, the comparison and staging stopped waiting for remote nodes with hardly a change |

The setting is in each node's file, and nodes may disagree during a rolling restart. That only steers work.

A remote node mirrors the whole map. With only its share, it would have to ask home where any other table is, and in a cut it couldn't. Asking the zone's other nodes would not have told an absent table from an unreachable one.
The price is 1.5 KB of heap for each table, and every commit's pointer crossing once for each node.

## A version never leaves a side that has a copy

The contract says that no lookup leaves its side while that has a live holder at the version asked for. It doesn't say that one must leave otherwise, and the two readings differ while the zone lags a large replace.

| Option | |
|---|---|
| Forward it home | That node may then never answer below that version. So its plain lookups cross too, over the link that the file is filling, and all fail in a cut. That is [regions-1](bugs/regions-1.md) again, for minutes |
| Forward it, and let plain lookups go back | It breaks a promise |
| **Refuse it with `version_not_reached`** | Chosen. Only the caller who asked for the version is held up, and is told why |

Between zones of one side the risk is smaller, so a version leaves after 1 s.

## Each file once

| Option | |
|---|---|
| The builder directs who fetches from whom, as at home | It forgets its plan at the commit, which is when a slow link is still busy. It also gives a fetch up after 3 s, and knows nothing of catching up after a cut |
| A gateway for each share of the shards | Three nodes with two copies have three different shares that overlap, so every row would cross twice |
| **Each file has a gateway by hashing, which takes it whole and cuts the others' shards from it** | Chosen. The receivers decide, so staging, loading and catching up are one path. With 8 shards on three nodes, 80 and 81 MB crossed |

The price is that a node which gains one shard, with no neighbour of the same share, has the whole file cross. A cut wastes the files that are on their way. A restart in that cut also loses those that were staged: 81 MB crossed again after 52.

At home, a put ends with a majority, so the third zone's copy asked its replica too early and went elsewhere. It now waits for that replica. Having the reader tell the replica to pull was rejected, since a read could then bring back an erased object.
The first form waited only in whole downloads. Shards are read by ranges, and still sent 41 MB too much.

## Edits

A remote copy heard of a commit after 40 to 120 ms, and then took a round trip for its bytes, behind the read before it.

| Option | |
|---|---|
| Overlap the polls and the reads | 120 ms at best, and two new pipelines |
| A home node relays the feed with the bytes | It goes round the checks of the map's history |
| **The committer pushes each pack while it is being saved** | Chosen. The bytes arrive before the news, and the map's path is unchanged. A pack crosses once for a zone |

What is left is the feed's long poll: a commit waits up to a round trip for the next question. The simulation shows every edit within 135 ms. The rig's p99 of 187 ms misses the target of 150. It includes the edit's own time, up to 30 ms, and the spacing of lookups, on a busy machine.
While a file fills the link, the p99 is 244 ms, since the rig's router queues 50 ms. A feed that streams would bring the first to about 60 ms.

## Shards in a cut

A copy that moved on as soon as it had its own shards needed its neighbours' new ones. If the cut came then, they never arrived. So a remote copy waits until its zone has every shard, and keeps the old ones while a neighbour lags.
Both waits last for as long as a cut does. Nodes without the pointer service used to count as down to each other, which would have left a cut-off zone without any live holder.

## A restart in a cut

[The earlier design](restart-in-outage.md) borrows a map from a node at home, and asks the store or the pointer service whether the node has since run on another machine. A zone that is cut off can do neither.

| Option for that question | |
|---|---|
| Trust the proof in `/dev/shm` | A node that ran elsewhere and came back with its old disk would go back in versions |
| A new run tells the zone's other nodes | A reboot would wait for a dead neighbour, and a zone of one has no witness |
| Refuse to run on another machine | No clock is needed, but a scheduler could never move a node |
| **A run on another machine answers nothing for a minute, and a process that starts within a minute of the last needs no witness** | Chosen. In so short a gap, no other run can have answered. The clock is one kernel's monotonic one. A reboot of the same machine at first waited for nothing, and [now waits too](bugs/remote-run-judged-by-its-successor.md) |

It assumes that a node's earlier process has ended before the next starts elsewhere. If it hasn't, it is a cut-off copy that goes on answering, as is allowed already.
The map is saved on the disk after a second of silence, under a random name that only the proof has, with the revocations that other nodes have told of. The token lease goes on across the restart.

In `hard.py`, one node was ready again 4.9 s after its kill, and all three together after 11 s, on six busy cores. A process that dies in the first second or two of a cut has saved nothing. It borrows a neighbour's map and forwards to it.

## A silent zone

| Option | |
|---|---|
| Keep its copies and add none | A table with one copy there would be unavailable until a person acts |
| **Keep its copies, and count none of them** | Chosen. Stand-ins are made as before, and go when the zone is back |

The first form let the zone count again as soon as one node answered. That node then got the copy of its neighbour, which was a second later. The zone now stays apart until all are back, or the rest count as lost.

## Farther away

With TLS, 300 ms, 50 Mbit/s and 0.5% loss (`farther.py`), the remote nodes never became ready. A call to the pointer service had 500 ms to get its connection, and TCP and TLS take two round trips.
A remote node now allows four times as long for that, and for its first look at the store's marks. It was then ready in 16 s. Edits showed in 284 ms at the median, a file of 38 MB crossed once, and the zone caught up 3 s after a cut.

## Under the checker

`checked.py` ran the checker's whole workload, with the Java client and local tables, through three cuts and a restart in one. No promise broke, in 20,189 lookups. `OWN_SIDE` at first counted the client library's answers, which name no node.
The simulation played 46 seeds with a remote zone. In `hard.py`, full remote disks refused no upload, showed in the status, and fetched nothing until they had room.

## Not done

- A small file that is not in a recent pack crosses once for each remote copy.
- A remote zone doesn't fetch from another that is nearer than home.
- A copy with more than about a megabyte of small files isn't kept through a restart in a cut. That limit is the shelf's.
