# Tying data to its cluster and its history

**Problem.** Nothing tied a store to a map, and the cleaner deletes whatever its map doesn't name. Five mistakes were reported against
0.1.0: formatting all pointer nodes beside full stores, a second cluster on a bucket, a machine restored with a one-member cluster.json,
two groups made by hand, and all pointer disks rolled back. In the last three the map is of the right cluster.

## Options

Only the last was built. The others are reasoned.

| Option | Why not |
|---|---|
| A cluster id in cluster.json, or derived from the secret | `format` and a restored machine keep both. It catches only the second cluster on a bucket |
| An id in the map and the store | Catches two of the five |
| That, and the highest revision seen | A rolled-back map passes the revision by running on, and two groups have the same revisions |
| That, and the era's number | Two groups founded from one log have the same number. This happened in the first try by hand: both were era 4294967300 |
| A list of eras, checked only by the nodes that follow a map | Safe for the store, but the wrong map still founds a higher era. At the next cold start it outranks the real logs, and joining overwrites them |
| A list of eras, checked only before a cold start | Two groups that start together both pass, since asking changes nothing |
| Asking and marking in one step, before the cold start | A founder that dies leaves a mark of an era that never ran, with entries that were never committed |
| **Ask before the cold start; mark the store before a node follows** | Chosen |

A member never starts from its own disk, so every fork passes through one method, the cold start. An era there notes its random group id
and the revision at which it left the last one. Of two histories, the one that left their last common era earlier has dropped the other's swaps.
Witnesses hold only what came through the feed, which is committed, so an honest cold start never looks behind.

A cold start now takes one revision. That puts the feed's floor above every mirror, so each loads the whole map, and that is where it is checked. A
mirror that is *ahead* of the floor would miss this, so calls to the pointer service also name their era. The cost is one transfer of the map to each node at a
cold start; before, a mirror that was exactly level was spared it.

The price in availability: no node becomes ready, and no cold start happens, without most of the store. Skipping the store for a node whose own file
has the era was the first plan. It would let a node that is restarted with another cluster's `s3_prefix` put packs there until its first periodic check.

## Data of 0.1.0

"The first map to come takes the store" would repeat the accident at the upgrade. Packs and segments are named by the revision of their claim, so one listing
from the map's revision on finds a map that is empty or old. Reading a table's snapshot finds another cluster's. The first version refused a store with objects
only to a map at revision 0. A map with no tables and a high revision passed both checks, so now any map without tables is refused.

## Releases

0.1.0 ignores unknown headers, so a version header alone would leave old stores serving new nodes. The secret moved to another header instead, and old nodes
answer 401. The pointer snapshot's version and the store's `format-2` file make an old node refuse a new folder, with messages that 0.1.0 already had.

## What the runs showed

Nine processes, one role each, against a build of fdb2d03:

| Run | Result |
|---|---|
| One new node of each role in an old cluster; all pointer nodes new | Each refused with the reason. Back on 0.1.0, it rejoined |
| One old node of each role in a new cluster; all old again | Pointer and store nodes named the cause. The others only stayed unready |
| Formatted pointers beside stores of 0.1.0, at the upgrade | Refused. With the real disks, all 60,001 rows were there |
| The five mistakes, and a witness that comes late | Each refused, and nothing was lost but by `force` |

Two faults came out of these. With two groups, the winner's member could be restarted with the full cluster.json, join the loser's leader, and so overwrite
the only log with acknowledged writes; this was reasoned from the run, not seen, and a join now checks the node's own point. And commands waited a minute before saying only
"unavailable": the first fix asked whether *all* pointer nodes object, but only the would-be founder does.
