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

## Stale marks

At first a watermark counted if the newest map in reach named its run. That left a wrong answer: the node runs on another host, comes back with its disk rolled back, and reaches only nodes that were cut off before that run.
To them and to it, this looks exactly like a plain outage. So the later run must leave a trace wherever the next process will look.

| | |
|---|---|
| It tells a majority of the mirrors | When all serving nodes restart, no majority has lived on. And a reboot would wait for nodes that it doesn't need |
| It waits out a lease on the old mark | A clock would decide, and each reboot would wait |
| **It notes the old run's end in the store, and then in the map** | Chosen. A start needs both anyway, and a majority of either can deny an end |

Processes that hand the watermark on share a run, so a restart writes nothing, and a reboot leaves one byte for good. The lender asks the store and passes a barrier at once, and the first answer counts.
The price is that a process which restarts while *both* are down only forwards, and that a rebooted node waits until the store can take one put.

The first test of this passed without the fix, since it peeked at the copy and never looked a key up. [Breaking the code](#do-the-tests-notice) showed that.

## The bytes

With the store up, copies load as after any start. Without it, large files and dormant copies are on the disk, but an awake copy's snapshot and small files were only on the heap.

Writing those through would cost every commit a write on every copy. But no pointer moves while the store is down, so the `Reserve` writes them once, as soon as it finds the store down. Each stays [until its table changes](dormant-copies.md#copies-that-are-awake).
A process that dies sooner than that leaves only its dormant copies.

The first version kept only copies that were at their pointers, and passed the simulation. Under the checker only the quiet tables answered: a busy table's last commit lands just before the store goes,
and no copy can fetch it. Such a copy is now kept as it stands. The watermark notes that it stood there, and the note is struck before the copy changes, so an old disk can't bring back an earlier state.

## The first forms of the tests

The restart 2 s into the store's outage passes again, since the `Reserve` now writes at its first look. Two first forms can't pass, and stay as tests of the safe outcome.

- **Both services down.** An answer there is the wrong answer of [a stale mark](#stale-marks), since every node holds the same in both stories. Asking *all* committers and builders would tell them apart, if each reboot first waited for one of those.
  That trades a triple fault for a double one. The test demands 503, and the right version once either service is back.
- **A kill at the very moment that the store dies.** A busy table's last edits were then only on the heap and in the store.

## Do the tests notice?

43 lines of healing were broken one at a time: proofs of all three roles, slow nodes, shedding and the reconciler. The tests of each line's own subject noticed 32. They now notice 41.

| Still unnoticed | Why |
|---|---|
| A leader doesn't pledge a commit before it sends it | It also pledges on applying it, microseconds later. Only [the model](proof.md#the-model) has that crash |
| A borrower doesn't gather revocations before it answers | Its ordinary polls have brought them by then |
