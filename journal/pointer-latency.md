# Latency of swaps and of the feed

**Problem.** A swap is on every edit's path (p99 15 ms), and the feed on the path to every copy, for up to 70 readers.

Figures are from `experiments/pointer/PointerLoad.java`: three processes on loopback, a synced log, 300,000 keys, and 1,000
calls a second, timed from when each was due. Ranges are over 10 s windows. The 32-core machine was **shared and busy**
(load average 24 to 64), so compare only rows that ran side by side. The feed is timed once for each answer, which
understates its tail.

## The feed crowded out swaps

With 8 readers, the leader's one HTTP event loop was already its busiest thread, at 43% of a core. Side by side, with 70
readers and 4 swaps a call:

| | Swap p50 | Swap p99 | Due to mirrored, p50 | Leader's cores |
|---|---|---|---|---|
| 1 event loop, a pause of 50 µs for each answer | 9.0 to 12.6 ms | 17 to 29 ms | 13 to 17 ms | 1.8 to 2.1 |
| **4 event loops, 125 µs** | 2.7 to 3.9 ms | 9 to 16 ms | 12 to 13 ms | 2.2 to 2.4 |

The pause keeps readers in step, so that they share one encoded answer. An earlier run of the first row had one stall of
2.3 s, whose cause was not found.

Followers could share the readers, but they learn of a commit only with the next append or heartbeat, up to 150 ms later on
a quiet group. So the leader serves the feed, and any member serves whole maps.

## At 40,000 swaps a second

With 8 readers: swaps took 2.4 to 4.8 ms at p50 and 16 to 31 ms at p99 (148 ms in one window of ten), and were mirrored after
3.1 to 5.0 ms at p50. The leader used 2.5 to 3.1 cores and a follower 1.0 to 1.3. The p99 is over the target, and its cause is
not known. Ratis's 4 MB preallocation was a wrong guess: 256 KB gave 16 to 23 ms beside it.

The leader's CPU goes on entries more than on swaps: 2.0 to 2.5 cores with a tenth of the swaps. No thread spins; the time
is spread over ten kinds of thread that hand each entry on.

## Chosen by reasoning

A side-by-side run of the first three was swamped by the machine's load (p50 of 3 to 39 ms in every variant).

- No minimum wait between appends, and no commit marks in the log, which cost a further round of syncs. In the spike, the
  two gained 0.7 ms with four batches in flight. Dropping the marks is safe only because Ratis never reopens a log here.
- Followers append on the thread that received the entries.
- Snapshots are written off the thread that applies the log. The map's values sit in a dense list, so the only pause is
  one array copy.
- Ratis uses gRPC's shared event loops. Its own added 2 s to each stop.

## Failover

Election timeouts are 300 to 450 ms: the spike's 500 to 1,000 took up to 1.8 s. The longest time with no swap was 0.58 to
1.17 s in 8 leader kills, and 0.63 to 1.21 s in 5 freezes; no swap ended as unknown. The term never moved during a measured
window, even at a load average of 64.

From restart to ready took 5.5 to 8 s under load, and 17 s once. In a trace, 2 s went on starting the process, 0.7 s on the
transfer, 0.4 s on the snapshot, 1.1 s on starting Ratis and 1 s on catching up. A cold start took 11 to 12 s.
