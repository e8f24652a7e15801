# Zones, and stopping behind a balancer

[Staying in the zone, and remote zones](remote-zones.md) came later.

**Problem.** With one zone of three lost, some tables had no copy and 3 uploads of 20 failed, since nothing knew which nodes fail together.
Behind HAProxy a planned stop cost 8 or 9 requests. [The guide](../docs/run/install.md) has what was built.

## Objects

| Option | |
|---|---|
| Hash to a zone first, then to a node in it | Moves every object of a cluster that has no zones |
| **Keep the ranking by hash, and take each zone's best first** | Chosen. Without zones the order is the old one. Copies use the same function |

Zones change which nodes hold an object while the list of ids stays the same. A reader under the new zones could then prove an object missing that was saved
under the old. So a list names each node with its zone, and a change of zones is a change of the list, with all its guards.

The quorums had to learn of zones too. "At most one node is silent" stopped listings and the cleaner, and made every committer call itself cut off, once a zone with two
stores was lost. They now count how many replicas of one object the silent nodes can hold.

Objects are not made again in the remaining zones. That would be a change of the list in the middle of an outage.

## Copies

The balancer still keeps no state. A table that lacks a zone gets one more holder, and the next round takes the fullest from the most crowded zone. Levelling adds
a holder only if the one that it means to relieve would be the one to go, or the two rules would undo each other.

## The notice before a stop

| Option | |
|---|---|
| Always wait 10 s | Every `down`, test and rolling restart pays, with no balancer there |
| A setting that is 0 by default | The default loses requests |
| Wait for as many failed checks as the balancer needs | The node can't tell balancers on one host apart, nor know their thresholds |
| **Wait 10 s if `/health` is being polled while ready** | Chosen. A script that awaits the start stops asking at the first 200 |

Three nodes with every role, a read-only root and HAProxy 2.6 with default checks and no retries of its own. Each node in turn was stopped, emptied and started, by `/health` alone,
under eight clients:

| `stop_notice_seconds` | Requests | Failed | Saved edits lost |
|---|---|---|---|
| 0 | 6,425 | 38 | 0 of 1,068 |
| 10 | 19,623 | 0 | 0 of 3,594 |

`/health` needed no new condition for that: a pointer member is ready once it votes and has caught up, a store node once it has reconciled with every peer, and a serving node once its
copies are loaded. It does not wait for the 10 s of warming up that `safe_to_stop` counts, which cost only latency. The read-only root needed no change either.
