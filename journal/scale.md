# Scaling out

The bottlenecks in the order met, on 30 to 60 virtual machines. [The figures](runs-on-many-machines.md) have the machines and commands.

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

A serving node now remembers the newest version that it passed on or gave up, and asks for at least that. If no copy had it, it gave an
older answer, which [was a mistake](bugs/forwarded-lookups-went-back.md). The next run at ten times found none in 606M, though the balancer had changed too.

## 6. A relay poisoned its connection

Half of 18 generators got 400 "not valid HTTP" among thousands of 429s. A builder refused an upload before its body, the relay
dropped the body and ended the request, and the builder read the next request as that body. It needs several builders and a full one.

## 7. The balancer levelled bytes and wrecked the traffic

With four tables of 300 MB and 20,000 small ones on 8 nodes, it left some nodes under 100 tables and others 15,000, by moving nearly
half of all copies. The planner's test had no such mix of sizes. Small and large tables are now levelled apart. Levelling by measured
traffic would be better, but nodes report only their busy tables. Reading it also showed that removals which wait for a dead node
could use up every round, so additions now go first.

## 8. The pointer leader, by messages and not by bytes

At ten times the traffic edits took 1 to 4 s to be visible, and the guess was the feed's 92 MB/s. Timers around each stage, at 16,000
edits/s on 4 committers and 8 serving nodes, showed something else. Each committer sent a pack whenever its last was saved, 430 a second with
9 edits in each, so the log's entries grew with the committers. The leader also answered each serving node 300 times a second, and three
edits in four crossed an extra link.

| | Before | After db4de5e |
|---|---|---|
| Log entries a second | 1,800 | 1,220 |
| Feed answers a second, for each serving node | 290 | 160 |
| Forwarded edits a second, for each committer | 3,000 | 30 |
| The leader's machine, busy | 75% | 44% |
| A committer's machine, busy | 52 to 73% | 36 to 40% |
| A swap's p99, ms | 15 to 24 | 14 to 15 |
| Peak of 8 committers, edits/s | 43,400 | 69,100 |

Four changes went in together, so their shares aren't known: packs a millisecond apart for each other committer, feed rounds that
lengthen with the swaps in them, the feed from followers, and a reply that names its committer.

| Not built | Why |
|---|---|
| The leader joins committers' entries into one | A resent entry would no longer be recognised, and the requests remain |
| Batching forwarded edits | Each pair of 10 committers carries 400 a second: nothing to batch without a delay |
| Clients work out the committer by the same hash | They would need to know who is alive, draining or warming up |
| Committers push to the copies | 2,000 messages a second for each serving node, where pulling takes 800 |

## 9. The heap's first touch

Lookups stalled for 200 to 400 ms, about 90 s into each run. Wrong guesses: the machine freezing (a sleeping thread lost under 25 ms), lost
packets (no TCP timeouts), and reclaimed pages (11 major faults). A local PING stalled while an echo to the next machine didn't, and
the collector's log had the heap growing at those very moments, during a relocation. On these machines 32 MB of new memory takes 135 ms, which is
the size of ZGC's pages for arrays over 256 KiB. By 90 s a hot table's runs had reached that size.

Such files are now mapped, and [heaps are touched at the start](small-uploads.md). The generators had the same stall, which put 200 to 500 ms into
ten of eighteen reports in one run. Ratis's log is extended by 256 KiB and not 4 MiB at a time for the same reason. That was
a guess at the 32 ms p99 of its rounds, and was not timed alone.

## 10. Serving nodes read the placement of every table that changed

At 40,000 swaps a second, keeping the mirror took 60% of a serving node's engine thread, and half of that was finding out that it didn't hold the table. It now asks
only its own map of copies.

| Ten times the traffic; the median generator's worst window, ms | Lookup | Acknowledged | Visible |
|---|---|---|---|
| Before 8; two runs | 35; 23 | 291; 274 | 1,110; 4,230 |
| After 8, with 12 generators, whose own links were full | 30 | 87 | 330 |
| After 9 and 10: the eight generators that didn't stall | 20 | 83 | 140 |
| The same code but for 11, with one committer's link ten times slower at p99 | 23 | 265 | 265 |

What is left is mostly the links. Under this load a bare TCP echo between two of the machines has a p99 of 5 to 24 ms, and an edit crosses
six of them before it is seen. Larger serving machines were not tried.

## 11. A follower's news is late

With 5 serving nodes on the followers' feed, 60 nodes were only 14% slower. That met the target because 5 had become slower: visible came 9.3 ms after acknowledged, where it
had been 4.6. Ratis wakes its senders at a commit, but sends nothing without a new entry, so a follower learns of it with the next entry or heartbeat.

| Median, ms, at 4,000 edits/s | Acknowledged | Visible |
|---|---|---|
| 5 nodes, from the leader | 13.5 | 18.1 |
| 5 nodes, from followers | 13.4 | 22.7 |
| 60 nodes, from the leader | 16.8 (p99 40) | 25.9 (p99 50) |
| 60 nodes, from followers; two runs | 13.6, 15.6 (p99 28, 33) | 26.0, 29.1 (p99 44, 50) |

So followers serve the feed only past a rate. At 60 nodes neither source is clearly faster for visibility, and followers keep the
acknowledgements level. Answering only the nodes that hold a changed table would shorten a round from 7.5 to about 4.5 ms (reasoned), but
the pointer service would have to know the placement.

## 12. Kills at the peak

| On 20 copies, under the load | Longest wait of an edit, s | The Java client's p99.9, ms |
|---|---|---|
| c645c73 | 1.6 | 21 to 25 |
| 361bc1b, two runs with a warm-up of 45 s | 1.4; 2.8 | 63 to 140; 125 to 132 |
| af100f7, with one of 75 s | 2.3 | 22 |

The client's worst windows at 361bc1b were the run's first, and had no fault in them, so a cold generator is the likely cause. Every long wait of an edit was at the
pointer leader's death, and its cause was [found later](failover.md#the-leaders-death-traced). Ten such kills on one machine cost 0.7 to 1.1 s each. The two waits over 2 s both came while a replace ran,
when the backlog of the election competes with it, and clients resend what has been silent for half a second.

The replace on 20 copies continues in [spreading a table](spread.md), a tenant's flood in [fairness](fairness.md), and restarts in
[planned changes](planned-changes.md).

## S3

Read against Amazon's pages on the SDK's retries and on request rates. The standard retries stop while most calls fail, and each
copy's get for each commit meets the limit for a prefix near 1,800 commits a second; the manual now says both. The checksum
options are now named, so that the environment can't turn them off. A replace of 20M rows under load, with every node killed
afterwards, ran on SeaweedFS: 1.8M answers, none wrong.
