# Nodes that come back at new addresses

**Problem.** Three database nodes were replaced one by one, each under its old name with a new address, in a private network with a name server.
Writes stopped for 144 s. There were four caches: Vert.x's client keeps an address for 5 minutes whatever the record says, Java for 30 s (10 s for
no answer), gRPC for 30 s more, and Netty reads the hosts file once.

| Option | Why not |
|---|---|
| Have Vert.x forget after a second | Every request then needs the name service, even on an open connection, so its outage would stop the cluster |
| Look every name up each second, in the background | A query a second for each pair of hosts |
| A new client after each failure | Four places to do it, and each learns alone |
| **One book of addresses for a node, looked up again after a failed call** | Chosen |

Only the last was built. The address is part of Vert.x's key for a pool, so once any lane has noticed, all leave their silent connections.
Ratis has its own resolver. It already reconnected to a member that is back, and needed only the two caches shortened.

Keeping the last address has a trap: another node may have taken it, on the same port, and would be counted as two replicas or two votes. Without TLS
nothing checked that. Now a node declines a request for another node's host, and the Raft port one for another member.

With this, the same script had no failed write or lookup in 50 probes, a second apart.

The Java client is a library, so it may not change its JVM's cache, and a resolver of its own would be a new dependency that ignores the system's
configuration. It asks Java again when a connection fails, and is bound by that cache.
