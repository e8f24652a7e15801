# Scaling out

The bottlenecks in the order met, on 30 to 60 virtual machines. [The figures](../docs/scale.md) have the machines and commands.

## 1. Every copy fetched from the store

Found by reading, and changed before the first run, so the old way was never timed. With 20 copies each of 3 stores would send
6.7 passes of the table, and the builder sent 3.

| Option | Passes on the busiest link | |
|---|---|---|
| More stores | 3, the builder's | Buys disks to get links |
| A fixed chain or tree of copies | 1 or 2 | One stuck node starves all behind it |
| Each file to one copy, which sends it to all | 1 | The last file takes 19 turns |
| **The builder pairs each idle copy with one that has a file** (`Spread`) | About 1 | Chosen. A fetch that fails or is damaged goes to the store |

The first planner chose the least busy source, and in its test some nodes sent three passes and others none. Ties now go to the node
that has sent least. On real machines a serving node sends about as much as it receives. Store nodes likewise pull a large
object from the first that has it.

## 2. The load generator's link

One client sent the whole load and the upload. Its tunnel's thread was at 99% and dropped 400,000 packets; the upload crawled at 22 MB/s,
and lookups took seconds. Nothing in the cluster was half busy. Hence `--start-at`, and a process for each client machine. Hence
also `default_copies`: raising 100,000 tables to 20 copies one by one was slow, and sent every copy to the store.

## 3. Lookups queued behind staging

TCP grew each transfer's window to megabytes, and a lookup waited behind them in the tunnel.

| Receive buffer | Lookup p99 while staging | Live |
|---|---|---|
| The kernel's choice | 13 to 27 ms, and once 50 | 60, 62 s |
| **192 KiB** | 7 to 13 ms | 83, 83 s |

The first row had three fifths of the load, since two generators had failed, so it flatters the kernel. In the second, one machine
took in only 74 MB/s and held up the end by about 25 s. A limit on the rate would need to know the link; a window needs only the
round trip.

## 4. A stall after each switch, which wasn't ours

For 20 to 30 s after each replace, lookups' p99 was 60 to 180 ms. Wrong guesses: pages evicted while they were staged (there
were no major faults), and the slow machine (it stayed when that one stopped serving). With no Almanac running, deleting a file of 4.5 GB
froze each of three machines for up to 118 to 180 ms at a time, for 20 s. They seem to hand freed memory back to their host. The Java client's
second tries kept its p99 under 25 ms meanwhile.

## 5. Versions that went back through one node

The benchmark found this twice. Each copy kept its promise, but a RESP client can't tell which copy answered.

- A restarted node forwarded lookups while it loaded, and then answered from its own copy, which was behind: some 360
  answers in 100M. The same kills found none after the fix.
- At ten times the traffic, 251 answers in 486M, all on hot tables in the first seconds. That fits the balancer moving them,
  and the former holder forwarding to a copy a few versions behind. The cause was inferred, and then reproduced in the simulation.

A serving node now remembers the newest version that it passed on or gave up, and asks for at least that. If no copy has it, an
older answer still beats none. The next run at ten times found none in 606M, though the balancer had changed too.

## 6. A relay poisoned its connection

Half of 18 generators got 400 "not valid HTTP" among thousands of 429s. A builder refused an upload before its body, the relay
dropped the body and ended the request, and the builder read the next request as that body. It needs several builders and a full one.

## 7. The balancer levelled bytes and wrecked the traffic

With four tables of 300 MB and 20,000 small ones on 8 nodes, it left some nodes under 100 tables and others 15,000, by moving nearly
half of all copies. The planner's test had no such mix of sizes. Small and large tables are now levelled apart. Levelling by measured
traffic would be better, but nodes report only their busy tables. Reading it also showed that removals which wait for a dead node
could use up every round, so additions now go first.

## Left

- At ten times the traffic, edits take 1 to 4 s to be visible at p99. The leader's feed is the suspect; followers could serve it.
- A replace takes two passes in a row, since no data file is whole before the last row has come. No tuning reaches 1.3.
- Copies pass files on uncompressed, though the store holds them at about half the size. That is the next gain.
- A tenant's flood delays others unless it has a rate limit. Committers would need to take tenants in turn.
- The feed's pause for each reader adds about 6 ms to an edit's visibility at 60 serving nodes.
- The Java client fetches the whole placement once a minute. With 100,000 tables on 20 nodes, a generator that used it
  stalled for up to 0.9 s in two of three runs; that the fetch was the cause is a guess.
- A copy that is added or made again fetches from the store, not from its neighbours.

## S3

Read against Amazon's pages on the SDK's retries and on request rates. The standard retries stop while most calls fail, and each
copy's get for each commit meets the limit for a prefix near 1,800 commits a second; the manual now says both. The checksum
options are now named, so that the environment can't turn them off. A replace of 20M rows under load, with every node killed
afterwards, ran on SeaweedFS: 1.8M answers, none wrong.
