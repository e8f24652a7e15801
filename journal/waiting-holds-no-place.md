# Waiting holds no place

A model went through a node's routes and waits, and asked three things of each: who pays for it, what ends it once its client has gone, and whom it holds up.
*Tested* means that a test shows the row. The others were read, and the store's and the pointer service's own queues were left out.

## Routes

| Route | Waits for | Pays | After a hang-up | Holds up other tenants |
|---|---|---|---|---|
| Lookups | A version, another copy, the disk | Its tenant | Ends by its own short deadline | No, but for [a hung disk under a warm copy](bugs/overload-queues-without-end.md) |
| Edits | Its turn, a committer, a copy | Its tenant | Is dropped when its turn comes. Once begun, it goes on to its outcome | No: [one that is overtaken gives up its place](bugs/limits4-1.md) |
| Long polls | A commit | Its tenant, on two nodes | **Now ends at once.** Tested | Up to a second, [while thousands arrive](surges.md#long-polls) |
| Pages of rows, edits and changes, and `history/lookup` | The store, a copy | Its tenant | **Now ends at its next portion** | No |
| `changes?rows=true` | A comparison | Its tenant | **Now ends 2 s later.** Tested | **Now two large ones for each tenant** |
| Lookups in a review | Rounds, the store | **Now its tenant's budget, rate and usage** | **Now ends with its round.** Tested | **Now one round for each tenant.** Tested |
| Exports | A slow reader | Its tenant | Ends at its next write | No. Tested |
| Uploads, parts, restores, purges | A slow sender, a turn, workspace, copies | Its tenant | One that has arrived whole goes on, since its retry asks for the outcome | See the places below |
| `FOLLOW` | A barrier, a copy, a slow reader | **Now its follower's share** | Ends with the connection, **and now leaves no errand** | **No longer.** Tested |
| A RESP pipeline | A slow reader | Its tenant, **and now a second share** | Ends with the connection | No |
| Status, usage, lists and settings | The map, other nodes | The tenant, or the operator's share | Ends by its calls' timeouts | No |

## Places that tenants share

| Place | Order | A holder may wait for |
|---|---|---|
| The windows of edits, reads and small uploads | The tenant with the least in hand | Anything, and gives up its place when overtaken |
| Turns for heavy work and for the disk | Each tenant has its own | Room, for a second, and the disk |
| Parts that are being read | The upload with the least in hand | Its sender, for 10 s |
| Sorts and large merges, purges, first loads, comparisons for followers | **Now tenants in turn** | Workspace, copies, the store |
| The workspace | Tenants in turn, each up to half | **Slow copies. [This stays open](bugs/what-each-job-holds.md#gaps)** |
| Followers' errands | **Now tenants, then connections, then tables and lists** | A start gives up its place after 100 ms. A read may wait a second for its copy |
| Wakes of dormant copies, partial reads of a shard, partitions at a holder, rebuilt remnants, folds and compactions | Arrival | The disk, the store, other holders. A tenant with many of them delays others. That was not measured, and not changed |

Taking turns bounds a wait by one step of each other tenant. It doesn't make that step short: a builder still has one large merge at a time.

## Choices

**A hang-up is a mark on the charge.** Every read already carries its `Charge`, so no signature changed. The mark is checked between steps, and wakes a poll or a wait for a turn. Writes never get it.

**A comparison outlasts its client by 2 s.** If it ended at once, a client whose timeout is shorter than the comparison would never get its page, where 0.4.0 gave it to a later try.

**A topic is charged once, to its first follower.** Charging every follower 2 KB would cost a thousand enrichers a thousand times the memory. Charging the tenant in its name would give each made-up tenant a share of its own.

## Leaks

A charge is handed over by hand in about twenty places, and a leak would be silent. So the status names a node's largest shares and counts its places, and `IdleNodes` requires both to be empty after each class that uses a shared cluster.
The simulation requires the same at the end of each story. It awaits that state and times nothing, so only a leak fails it. It found none.
Classes that start clusters of their own, and the checker, don't have this check.
