# Adding and removing nodes

This was the design of 0.2.0. [The members are now in the map](members.md).

Nodes read cluster.json only at their start, so the smallest design was to edit the file and restart every node. The
alternatives were reasoned about; the mixed one was built. Pointer nodes have since come to
[change without a restart](planned-changes.md).

| Option | For | Against |
|---|---|---|
| Always a rolling restart | One path | One more serving node cuts every client's connections and every upload in one request |
| Members in the pointer service's map, and Ratis's own reconfiguration | No file to copy | A node needs the pointers' addresses before it has the map. A member's recovery rests on a fixed list of voters. The store's majorities would change under running puts |
| **Read the file again for serve, commit and build; restart for store and pointer** | Nodes may already disagree about those three roles without harm, and they change most often | Two paths, and a change of pointers pauses writes |

## The order of a restart matters

This was not enough, and [another design](store-lists.md) has replaced it.

With stores A, B, C and a new N, a writer on the new list may save a pack on A and N. A cleaner on the old list takes B and C as
a whole listing, folds the claim without that pack, and deletes the pack in the next round. A listing over the longer list meets
the majorities of both. So builders restart first when stores are added, and last when one is removed. This was found by reading,
not by a failure. Likewise every node must know a new pointer member before it can lead, so the pointers restart last when they
grow and first when they shrink. Nodes report the counts that they started with, so an interrupted change finds the same order.

## What the test found

A lookup failed while the pointer nodes restarted. One copy had stopped at version 531 and the other at 530. The client had seen
531, its requests were forwarded to the other copy twice, and it gave up. A node that forwards now tries the remaining copies.

## Runs

On one heavily loaded machine (load average 100 to 190 on 32 cores), so the times are only a rough guide. The default cluster of
13 nodes.

| Changes | Load | Each took | Result |
|---|---|---|---|
| Add and remove a serve, a commit and a build node; drain another serving node and cancel that; a backup | `bench edits` for 110 s: 100 edits/s and 9,800 keys/s. Its lookups are never retried. The nodes used 501 s of CPU | 3 to 15 s | 39,136 lookups and 10,991 edits, none failed or wrong. Some edits waited up to 1.4 s, at about the time that the new committer came in |
| Add and remove a store, then a pointer node | A script over HTTP that tries the next serving node after a failure. CPU time not taken | 42 to 65 s | 13,564 lookups: none failed, 531 needed the second node, the slowest took 0.8 s. All 4,755 edits were kept; the slowest took 8.8 s |
