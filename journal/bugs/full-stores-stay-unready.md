# Full store nodes that restart stay unready

Names: try13-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Two of three store nodes were full, and the third had 2 MB more. Edits kept coming, and got 507. After a restart the two stayed unready. Exports, drops and purges got 503, and the cleaner failed every round. Once the two had more room they were ready in seconds, and the table that was checked was whole.

It first showed under load with three nodes of equal capacity, which were killed in turn.

## Cause

A refused put stays on the node that had room for it. A node that starts is ready only once it has copied all that it lacks, and the room that is kept for that has a limit, while refused puts have none. With two nodes unready no miss is proof, and no listing is whole. So readers don't get from a folded pack to its segment's later form, and the cleaner deletes nothing.

Two more faults ate the reserve. A log grew by up to 1 MiB of zeros that were not claimed, which is more than a disk of 64 MB keeps. And catching up could take all the room of relocations and purges, while drops could take its own.

## Fix

A full node can't count as ready, since it can't tell a refused put from a saved one, and a scheduler takes a ready node to hold its share. So a pass that finds no room notes the names that it missed, goes on to the peer's last object, and is made again. Once there is such a pass for every peer, the node calls a name absent only if no peer had it, which is what it would say after copying. It lists the missed objects too, under a seal that any real one supersedes, so that no peer drops its copy on that word. It stays unready, and so unsettled, and ends no change of the stores.

Nothing that frees room waits for catching up any more, so that stops before the room of relocations, purges and drops. A log's zeros are claimed, and left out under one reserve. At a start, the dead bytes of logs count against `store_capacity_bytes` at once, and not only from the next measurement.

Another way was to take it as proof if all nodes lack a name. That fails with one node down, and is wrong for a client with an old list of the stores.

## Cost

Such a node reads each peer's list of objects again every second, and holds the missed names in its heap. Its `/health` stays 503 until room is freed, so a balancer may have no node left for the drop. Catching up has 1/64 of a reserve beyond edits, where it had 1/16. Under one reserve, a log's syncs write metadata too.

## Test

`StoreDiskFaultTest`: `fullNodesThatLackRefusedPutsCanBeListedAfterARestart`, the two `nodeWithNoRoomForItsShare` tests, `catchingUpLeavesRoomForEachKindOfPutThatFreesSome` and `logOfAFullNodeTakesNoMoreOfTheDiskThanWasClaimed`. The first took a backlog for the end of the comparison, which it precedes. It now waits until each node's listing counts, and checks the listing's size. That change had raised its limit to 60 s for each node. It is 30 s again, for the wait and the listing together.
