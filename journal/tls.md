# TLS

Tokens, rows and the nodes' shared secret crossed the network in the clear, on six kinds of port. The figures here come from a
shared 32-core machine at a load of about 70, so they are CPU time, and only rough.

## The engine: BoringSSL, not the JDK's

Every uploaded byte crosses several connections, so the cipher's cost matters. `experiments/tls-engines` encrypts and decrypts
in memory, in MiB per CPU second for both ends together:

| Engine | First 64 MiB | Fifth 64 MiB | Fifth, with the quick compiler only |
|---|---|---|---|
| JDK | 76 | 798 | 16 |
| BoringSSL, through netty-tcnative | 369 | 1,565 | 1,193 |

Nodes on a small, crowded machine run with the quick compiler only, and there the JDK's engine would be unusable. Ratis brings
its own BoringSSL. The Java client keeps the JDK's engine, so that applications need no native library. What TLS costs a whole
cluster was not measured, as the benchmarks don't speak it.

## Choices that were only reasoned

- **One switch, `tls=true`, from which the urls follow.** Reading it off each url's scheme allows a mixed cluster, and every
  command that adds a node would have to remember it. An `https` url without the setting stops the node instead of going plain.
- **A certificate for each host, not one for the cluster.** Adding a host then changes no other machine's files.
- **Bouncy Castle makes them.** The JDK has no API for it, and `keytool` takes several processes a host and exports no PEM key.
- **No client certificates between nodes.** The secret already authenticates them, and operators' certificates often can't be
  used for client authentication.
- **A node shakes hands with itself before it listens.** With a wrong certificate it would otherwise start, and look to its peers
  just as if it were down. One handshake in memory covers the chain, the dates, the name and the key.
- **The server prefers HTTP/1.1.** Over TLS, browsers and curl offer HTTP/2, and would lose the guard against idle connections
  that only HTTP/1 has. Nodes offer only HTTP/2 for their calls. curl was seen to get 1.1.

## What was nearly missed

`backup` and `recover` call store and pointer nodes directly, and were written meanwhile for plain connections. They now use the
cluster's CA too, and the test of the whole cluster takes a backup.
