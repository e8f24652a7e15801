# The pointer service: Ratis beside etcd

**Problem.** Every commit is one swap in a replicated map: up to 1,500 calls and 40,000 swaps a second, inside an edit's
15 ms. Up to 70 nodes follow every change. A member must come back by itself from an empty or rolled-back disk.

etcd was **not run**: its column is reasoned from its documentation and issue threads. The Ratis figures come from a
spike with three processes on loopback and a synced log.

| | Ratis 3.3.0 | etcd |
|---|---|---|
| Swaps | Measured: 3.0 ms p50 and 4.2 ms p99 for a batch of 20; 159,000 swaps/s in batches of 500, and 457,000 with four in flight | A transaction has one set of conditions, so swaps that fail alone need nested or separate transactions |
| Leader killed | Measured: 0.3 to 0.7 s with timeouts of 150 to 300 ms; 1.1 to 1.8 s with 500 to 1,000 ms | Its timeouts can be set alike |
| Feed, snapshots | Ours to write | Built in, with compaction to schedule |
| Empty or old disk | Measured: the member starts and votes, and with log metadata off an acknowledged write was lost (2 runs of 2) | It may panic or miss the rollback; the cure is for an operator to remove the member and add it again |
| Shipping | 21 MB of jars in the same process | A second program, to install and supervise |

Neither handles the lost disk, so that code was ours either way, and with a library it can sit inside the member's own
start ([pointer-recovery.md](pointer-recovery.md)). Ratis also keeps the product one Java program. The cost is the map,
the feed and the client, and a leader that needs two cores at 1,000 entries a second
([pointer-latency.md](pointer-latency.md)).

**gRPC or Netty transport.** In the spike Netty was faster with one batch in flight (1.7 ms p50 against 3.0), slower with
four (6.3 against 3.7), and its client threw at the first leader kill. We use gRPC.

**Authenticating the Raft port.** Reasoned from Ratis's source, and the choice is tested:

- Mutual TLS is what Ratis supports. It needs certificates, and the JDK has no public API to make them.
- A secret header needs a hook on the calling side, and Ratis has one only on the serving side.
- A secret group id alone fails: the admin service lists the groups, and a mismatch error names part of the id.
- Chosen: the group id is an HMAC of the secret, and a server interceptor refuses every message that lacks it, and all
  admin and client calls, before Ratis sees them. It is a bearer token in plain text, like the HTTP header.
