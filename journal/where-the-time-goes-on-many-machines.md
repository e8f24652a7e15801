# Where the time goes on many machines

A model designed, wrote and measured this. It follows [the runs of 0.3.0](cluster-limits.md). [A later page](tails-on-many-machines.md) has the newest table.

## The questions for separate machines

On one host no link is a limit, no table has 18 holders, and all nodes stall together. The build after 0.3.0 has never run anywhere else.

1. With 300 million rows under the load, when does each machine finish each phase, and what does it do until then?
2. Which step makes an edit late on its last holder: the acknowledgement, the feed, the read of its pack, or the holder's own machine?
3. How much of a lookup's tail is its second hop, and what could one hop reach at best?
4. What breaks under the mixed load, with a billion rows, with ten replaces at once, and with a node that is killed, frozen or slow?
5. What do the changes that follow from those answers gain, in turn with the build before them?

## The machines

Forty virtual machines ran 3 pointer nodes, 2 committers, 6 store nodes, 20 serving nodes, 4 builders, 3 generators, one observer of the replaced table and one sender. The builders and the sender had 8 cores, and the others 4.
[The scripts](../experiments/spread/README.md) log each machine's cores, link and disk, and a build with a trace logs each step. The table was in 16 shards on 18 holders.

**The hosts were shared, and much busier than for 0.3.0.** They withheld 0.5 cores from the average serving machine, and about 2 of 4 from three of those and from one store. So these figures can't be set beside the earlier ones.
The links are tunnels that the machines' own cores run.

| Bare, before the runs | |
|---|---|
| The sender to the four builders | 578 MB/s |
| A store's link, both ways at once | 135 to 292 MB/s, with a mean of 233 |
| A serving node's link, likewise | 58 to 425, with a median of 255 |
| A store's disk, with a sync | 280 to 429 MB/s |
| An echo to the serving nodes, during the replaces | 3.9 ms at the median, and 34 at p99. To the two worst, 12 and 54 |

## The first table: fdf5a5f0

300 million rows (8.1 GB) went by `almanac upload`, under the whole load. None of 70 million answers was wrong or lost.

| | Seconds | How it is counted |
|---|---|---|
| **From the command's start to live on every holder** | **19.9**; the three runs took 19.9, 18.5 and 20.9 | |
| The limit of the sender's link | 5.7 | The file packs to 3.3 GB |
| The limit of the stores' links | 5.0 for the two replicas that are awaited, and 7.5 for all three | 3.5 GB of row files, over six nodes at their mean rate |
| The limit of the sender's cores | 7.8 | It takes 62 core-seconds, of which zstd takes 41 |

These are seconds from the start, as the median of the three runs.

| Phase | Machines | Half had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The first part begins | 4 builders | 1.2 | 1.3 | 1.3 | The command's start |
| The last byte leaves | 1 sender | | | 15.0 | It waited for the stores. In two runs it also sent 6.4 and 7.5 GB, since it had stopped packing |
| Parts are saved | 4 builders | 15.1 | 15.5 | 15.5 | They waited for the stores |
| All replicas are written | 6 stores | 15.6 | 19.4 | 19.4 | A slower machine, which nobody awaits |
| Shards are fetched | 18 holders | 16.1 | 18.9 | 19.7 | Slower machines |
| Shards are indexed | 18 holders | 17.1 | 18.9 | 21.1 or later | The same. The commit needs two of each shard's three holders, and two slow ones shared their shards |
| The rebase and the swap | 1 builder | | | 19.6 | It waited for that index, and then took 0.6 |
| Live | 18 holders | 19.6 | 19.8 | 19.9 | Slower machines |

Each machine's cores did the following until 90% of the holders had their shards. "Sending" is all processor time outside the node, which is nearly all the tunnel's.

| Role | Computing | Sending | Withheld by the host | Waiting for the disk | Idle | Its link, MB/s in | What it waited for |
|---|---|---|---|---|---|---|---|
| Sender | 28% | 9% | 2% | 0 | 61% | 334 out | Its 40 parts in flight |
| Builder | 17% | 8% | 12% | 0 | 63% | 83 | A part spent 52% of its time on its put, 41% on its bytes and 7% on round trips. With packing on, the put took 82% |
| Store | 18% | 21% | 22% | 1% | 38% | 89 | Its cores: 1.7 threads were queued on average. The disk was busy for 19% of the time |
| Serving node | 21% | 14% | 14% | 0 | 51% | 28 | Files. On the slowest, 4 threads were queued |

| Single requests, ms; the worst 10 s of the median run | Typical | Slowest 1% | At rest | Target |
|---|---|---|---|---|
| A lookup in the replaced table | 9.3 | **94** | 5.3 and 56 | The echo's 34, plus 2 |
| A lookup in another, from the worst generator | 18 | **72** | 13 and 70 | The same |
| An edit of the replaced table is acknowledged | 32 | 130 | 21 and 58 | |
| It is visible on all 18 holders | 202 | **774** | 129 and 287 | 100 |
| An edit of another table is visible | 73 | **320** | 58 and 221 | 100 |

An edit's way to its holders had two steps. A holder heard of the commit when the client did, and 66 ms later at p99. It showed it 17 ms after that, but **the last holder took 96 ms at the median**, which is eight of that machine's echoes.
A holder that was still taking one commit when the next came skipped to the newest. It then read that snapshot, and only after that the files of the commits between. So an edit waited for up to four reads in a row.

## At the limits: fdf5a5f0

These had the load's rates on 24,000 tables. Each is one run, and no answer was wrong or lost.

| A fault from the 4th second to the 16th | Live, s | The longest edit, s: replaced table, others |
|---|---|---|
| A committer frozen | 16.2 | **1.6, 1.7** |
| A committer ten times slower | 16.0 | 0.8, 0.95 |
| A committer killed | 16.6 | 0.6, 0.9 |
| The pointer leader killed | 15.0 | 0.8, **1.0** |
| The pointer leader frozen | 14.5 | 0.5, 0.5 |
| A serving node frozen; ten times slower | 16.9, when it woke; 14.2 | 0.1, 0.2; 0.2, 0.3 |
| A store node ten times slower | 17.1 | 0.3, 0.4 |
| A builder killed | 14.0 | 0.1, 0.2 |

Lookups went through the Java client, and none failed during a fault. Before the first, one generator had 2,284 lookups refused with `too_many_requests` while the new processes warmed up. Its busiest table waited 1.6 s, which was not traced.

The frozen committer was seen after 0.4 s. Its successor's four cores were then full for 2.5 s, and **the compilers took a third of them**, while the threads that commit queued for as long as they ran.

A billion rows took 62 s. Their sender had lost 2.8 of its 8 cores to its host, and set the pace for 53 s. The index took 4.3 s on the median holder.

Ten replaces of 100 million rows at once took **83 s**, where the stores' bare links need 25 for three replicas. Three of the six stores had lost 2 to 2.5 cores, and half of all puts needed one of those.
Such puts filled the builders' places, and after 30 s the other three stores were half idle.

## The question for the second borrowing

A put of 14 MB took 1.8 s on average and once 21 s, which is what the least rate of `LinkPace` allows. Does the pace of the links hold uploads back on such machines, and what does each of the changes below gain alone?

## What was changed

| The table showed | Change |
|---|---|
| An edit waited for up to four reads in a row | A holder reads each commit as soon as it hears of it, and takes all that have arrived in one step (`CommitQueues`). The feed already named every commit, but the mirror showed only the last of each answer |
| Puts waited for slow store nodes, which an object's name decides | The builder draws eight names for a row file, and takes the one whose two quickest holders are least busy. No format or rule of the store changes |
| The sender stopped packing | By our reading of the code, its first trial of plain bytes won against packers that shared their cores with the compiler, and noise decided the later ones. Packing now wins whenever its threads have time to spare |
| The Java client's lookups took 13 ms at the median, against 6 to 9 sent straight to a holder | Each lookup that waited for an edit's version moved its table to the next holder, so the others met holders that lagged too. A table now moves only to a holder that has given its newest version |
| With a frozen committer, the Java client would send only 256 edits elsewhere at a time (read in the code) | That bound is for outages, and no longer holds while another node saves edits |
| A committer that ran only for moments kept its tables for over 2 s in the simulation | [Callers judge it by its late pings](bugs/weaker-documents.md) |

## Each change alone

Other machines ran one cluster through 13 replaces, and one part at a time was switched off. The builders had 4 cores, and there were 24,000 tables. Each cell has three runs, in turn with the other rows.

| | Live, s | The last holder, from hearing of a commit to showing it: median, ms | Its p99 |
|---|---|---|---|
| All on | 12.5, 12.4, 13.5 | 13, 16, 35 | 49, 78, 290 |
| Without the choice of names | 13.7, 13.8, 13.6 | 17, 11, 28 | 66, 243, 255 |
| Without the queues of commits | 13.0, 13.0, 15.7 | **50, 19, 57** | 272, 85, 286 |
| Without the pace of the links | 14.0, 13.5, 13.9 | 25, 12, 30 | 95, 100, 148 |

So the names gain about a second where one or two stores are starved. The queues take the last holder's median from 50 ms to about 17. Its p99 follows whichever host starves a holder in that run.
**The pace was a wrong guess:** without it nothing was faster. With these stores the sender was the limit again, with 5.4 of its 8 cores busy.

The changes to the client were not timed alone.

### The mixed load

The Java client sent batches of 256 keys, each of a table drawn for it, at the load's rate. This is one run.
Batches took 12 to 27 ms at the median and 25 to 75 at p99 in each 2 s of a replace, beside an echo's 31. The serving nodes used 0.7 cores each at rest, about as under the plain load.
**New processes did badly:** for the first 35 s, batches waited up to 2 s, and 14,500 lookups failed. A batch asks all 20 nodes, so it always meets the one that is slowest to compile.

### Tried, and left

| | Result |
|---|---|
| The optimizing compiler at niceness 10 on the frozen committer's successor | The longest edit took 1.16 s, against 1.37 on the other committer without it. Its threads queued as long as before, so that may be the machines' difference |
| zstd with one context for all pieces, or with a hash table of 64 to 1,024 entries | On digits, 159 to 165 MB/s against 157, on a busy core. The small tables pack host names and text up to 2.6 times as fast, but to 49 to 60% in place of 42 and 50 |

### What went wrong in the runs

- One run's observer was 17 s late, so an upload opened before its model was told. The benchmark reported that as one wrong result.
- To mend that we stopped telling the model at all, and the 13 replaces then had 6,680 findings. But for 14 about the uploads' own opening, all lay within 12 versions of an upload's commit, which the model judged by the old file. The change was taken back.
- In the late run the hosts withheld 2.5 and 1.4 cores from the two committers. With one of them frozen, the other could not carry 4,000 edits a second. Edits waited for up to 28 s, and the backlog outlasted the run. Two serving nodes that had lost 2.5 cores kept lookups waiting for 7 s, and never called themselves slow.

## One hop for the Java client

It is not built. A client that goes straight to a shard's holder must know each key's shard, and the hash's seed is [the cluster's secret](shard-lookups.md#routing-by-key-in-the-client).
It could instead send all keys to one holder of each of the six groups of shards. Those are at different versions nearly always, so it would have to lay one holder's edits over the others' rows of the file, with the format's code.

To see what that could gain, we drew lookups from the measured echoes of the 20 serving nodes. Half need one holder and half five or six, and a hedge leaves after 10 ms. The model takes the machines' stalls to be independent, and adds no work.

| Median and p99, ms | The first table's runs | The runs with faults |
|---|---|---|
| One echo | 3.2, 36 | 2.3, 21 |
| Two hops, of which the first isn't hedged, as for a Redis client | 11.4, 45 | 6.9, 28 |
| Two hedged hops, as for the Java client | 11.4, 31 | 6.8, 23 |
| One hedged hop | 6.8, 22 | 3.9, 16 |

So one hop would save 3 to 5 ms at the median and 7 to 9 at p99. The Java client's measured p99 was 60 to 220 ms, far above what its two hops explain, so its wandering among lagging holders was mended first.

## The second table: a4f7f7eb

A third set of machines ran fdf5a5f0 and a4f7f7eb in turn, three times each. Every turn had a new cluster, the whole load and two replaces. The builders had 4 cores. The new build has all other work of that morning too.
No answer was wrong or lost. The sender's bare link gave 715 MB/s. The stores' gave 63 to 335, with a mean of 184, and their disks 219 to 425.

| Medians of six replaces; latencies are of the worst 10 s, in ms | fdf5a5f0 | a4f7f7eb | Target |
|---|---|---|---|
| **Live, s** | 15.8 | **14.0** | 9.2, which is twice the link's 4.6 |
| Each turn's two | 20.3, 19.9; 14.6, 13.9; 16.0, 15.6 | 15.7, 14.8; 14.0, 13.9; 13.9, 13.4 | |
| A bare echo, p99 | 17 | 9 | |
| A lookup in the replaced table: typical, slowest 1% | 5.8, 40 | 4.7, **18**; 43 at worst | The echo's plus 2 |
| A lookup in another, slowest 1% at the worst generator | 94 | **72**, and 10 in the turn when no generator was starved | The same |
| An edit of the replaced table is acknowledged | 21, 79 | 20, 60 | |
| It is visible on all 18 holders | 88, 225 | 51, **148**; 92 at best and 256 at worst | 100 |
| Of that, from the last holder's hearing of it to showing it, at the median | 33 | 15 | |
| An edit of another table is visible, slowest 1% | 170 | **161** | 100 |

**Part of that difference is the hosts'.** They were calmer in the new build's turns, as the echo shows, and in the first turn of the old build the sender had lost 2 cores. In the second pair, the replaces took equally long.
Lookups took about twice the echo in both builds, so nothing shows that they gained.

| The new build's limits | Seconds | How it is counted |
|---|---|---|
| The sender's link | 4.6 | The file packs to 3.3 GB |
| The stores' links | 6.3 for two replicas, and 9.5 for three | 3.5 GB of row files, over six nodes at their mean rate |
| The sender's cores | 8.1 | It takes 65 core-seconds, with its tunnel |

| Phase, in seconds from the start | Machines | Half had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The first part begins | 4 builders | 1.4 | 1.4 | 1.4 | The command's start |
| The last byte leaves | 1 sender | | | 11.2 | Its cores, and its 40 parts in flight |
| Parts are saved | 4 builders | 12.0 | 12.2 | 12.2 | The last parts' puts |
| All replicas are written | 6 stores | 12.6 | 13.8 | 13.8 | A slower machine, which nobody awaits |
| Shards are fetched | 18 holders | 12.3 | 12.3 | 12.3 | There is no tail |
| Shards are indexed | 18 holders | 13.4 | 13.6 | 13.7 | Slower machines |
| The rebase and the swap | 1 builder | | | 13.9 | |
| Live | 18 holders | 13.9 | 13.9 | 14.0 | There is no tail |

| Until 90% had their shards | Computing | Sending | Withheld by the host | Waiting for the disk | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Sender | 59% | 8% | 2% | 0 | 30% | Its own start, and the last parts' replies. While it sent, about 4 threads were queued |
| Builder | 44% | 16% | 4% | 0 | 36% | A part spent about half of its time on its bytes, and 45% on its put |
| Store | 19% | 28% | 10% | 2% | 41% | Puts, and its cores: 1.4 threads were queued |
| Serving node | 20% | 18% | 4% | 0 | 58% | Files |

| The last pair's faults, one run each | Live, s: old, new | The longest edit, s: old | New |
|---|---|---|---|
| A committer frozen | 16.6, 16.6 | 1.8 | **1.4** |
| A committer ten times slower | 16.2, 20.2 | 1.7 | 0.98 |

The 20.2 s were not traced. In that turn the committers had one later change: neither counts itself as the prompt one beside which the other is late.
We made it after one cold start of the new build had a backlog for 10 s, but the old build's next start had as many silent edits. It stays, since two busy committers could otherwise each keep the other's tables.

Ten replaces of 100 million rows at once took 46.5 s with the new build, in one run from three senders. The stores' bare links need 32 s for three replicas, and no host starved a store this time. So it can't be set beside the 83 s above.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 9.2 s | The sender's cores. zstd takes 36 of its 65 core-seconds, and no setting of it was faster on digits | Those cores need 8.1 s. The start takes 1.4 s before them, and the last parts, the index and the commit 2.8 after |
| | The sender still tries plain bytes whenever its packers are busy | It sent 3.7 to 4.5 GB where 3.3 would do |
| Lookups within the echo's p99 plus 2 ms | A lookup in shards crosses two links and meets up to six machines | It takes twice the echo. [One hop](#one-hop-for-the-java-client) would save 7 to 9 ms |
| Edits visible in 100 ms | An edit crosses six links in a row: to the committer, the store and the pointer group, and then the feed, the read of its pack and the lookup | The acknowledgement alone takes 60 ms at p99. In the calmest turn, edits were visible in 92 and 110 |
| Edits resume within 1 s of a committer's freezing | Noticing takes 0.4 to 0.5 s. The successor then has 1,000 waiting edits, tables that it doesn't know, and code to compile anew | Its four cores are full for 2.5 s, and the compilers take a third of them |
