# Answering after a restart in an outage

A model designed and built this, and wrote this file.

## The problem

A serving node that started while the pointer service or the store was down [only forwarded](slow-nodes.md#a-node-that-starts-without-a-map). A table whose copies had all restarted got 503 until the outage ended.
To answer, the node needs a map that is no older than any that it has answered from, and the bytes that this map names.

## The map

| | |
|---|---|
| Keep the mirror on the disk | A log and its compaction on every node, for a rare event. It also lacks what was revoked while the node was down |
| Write it out when the feed falls silent | Free until then, but a node that dies with the pointer service has none |
| Borrow a peer's, if it reaches a mark | A serving node follows the feed closely, so after a sudden loss it may be ahead of every peer |
| **Borrow a peer's, and add the last changes from the mark** | Chosen. The `Watermark` holds one to two seconds of them at the full load, in 768 KiB of the proof's tmpfs |

The watermark logs only pointers, placements, tokens and tenants. Other records can hold rows, which a purge would have to reach. So a borrowed map isn't exact, and no barrier or swap ends on it:
the feed must first give a whole map, which passes the usual checks of its history. Until then the node is unready, writes nothing, and labels every answer stale.

With only the store down, the node could have taken the pointer service's own map on the strength of its proof, and be ready. But its cluster.json may name another store by now, and it could then write there.

**Stale marks.** Each process that passes a barrier logs a new run before it loads a copy, and a watermark counts only if the newest map in reach names its run and era. So with no other node in reach it doesn't count.
One case remains: the node ran on another host, came back with its disk rolled back, and reaches only nodes that were cut off before that run. It then answers as those nodes do, labelled stale.

## The bytes

With the store up, copies load as after any start. Without it, large files and dormant copies are on the disk, but an awake copy's snapshot and small files were only on the heap.

Writing those through would cost every commit a write on every copy. But no pointer moves while the store is down, so the `Reserve` writes them once, about three seconds into the outage, and erases them after it.
A process that dies sooner than that leaves only its dormant copies.

The first version kept only copies that were at their pointers, and passed the simulation. Under the checker only the quiet tables answered: a busy table's last commit lands just before the store goes,
and no copy can fetch it. Such a copy is now kept as it stands. The watermark notes that it stood there, and the note is struck before the copy changes, so an old disk can't bring back an earlier state.
