# Slow is a fault

A model designed and built this, and wrote this file.

## The problem

A node that ran for 20 ms in each 220 answered every ping in time, and so kept its work. As the leader or a committer it held up every edit, and as a copy it made a replace 5 to 8 times as long.

## Who says that a node is slow

| | |
|---|---|
| Each caller, by its pings | Callers would disagree on who commits a table, and two committers undo each other's swaps. Store and pointer nodes aren't pinged at all |
| A record in the map | It needs the leader, which may be the slow one |
| **The node itself, in its answer to a ping** | Chosen. All agree, as they do on a new process's share |

A node's *delay* is the median of fifteen samples: how late a task wakes from a short sleep, plus how far its best round trip lies above that link's own best.

- A round trip alone misses a node that is stopped in turns, since it sends its pings only while it runs.
- A sleep of fixed length falls into step with such pauses, so the lengths vary.
- The first version counted the wait behind the node's own tasks in full. On four saturated cores, nodes that were merely the busiest then called themselves slow six times in five minutes.
  That wait now counts a sixteenth. It can't be left out, since the kernel wakes a starved node's sleeping threads promptly.
- Subtracting the best round trip keeps a distant zone from counting as slow.

It is slow when that delay has been over 20 ms, and over four times the median of the nodes that could take its work, for 2.5 s. That wait lets the peers' reports arrive, so nothing moves when all turn slow together.
Callers only rank a slow node last, so where all of a role are slow the order is as it was. It returns after 5 s at under half the limit, and that time doubles with each relapse within a minute. A committer then takes its tables back over 10 s, as after a start.

A slow *disk* is not measured. A stalled leader steps down, and a put waits for two of three.

## A node that starts without a map

While the pointer service or the store was down, a restarted serving node answered only 503.

| | |
|---|---|
| Borrow a peer's mirror, and load copies from it | It needs a second way for a map to become trusted, past the checks of its history, and proof that no version goes backward. Not built |
| **Ask a peer whose a token is and where a table is, and forward** | Chosen. The node holds no state that could be old, and it polls for revocations as any node does that is cut off |

So if every copy of a table restarts during such an outage, that table is unavailable until it ends.
