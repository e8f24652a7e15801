# The tails of a replace on separate machines

A model designed, wrote and measured this. It follows [the tables of 0.4.0](where-the-time-goes-on-many-machines.md).

## The questions for separate machines

On one host no link is a limit, no message waits behind a file's bytes, and all nodes stall together.

1. An independent run on 17 machines saw lookups of 364 ms, edits of 4.2 s, and stores that wrote four times their share. What caused each?
2. With 20 serving nodes, what do the sender, the builders and the stores wait for, and what fills the 2.8 s after the last byte?
3. What do the changes that follow gain, in turn with a787ab65?
4. What breaks with a frozen committer, with the mixed load on new processes, and when all machines lose power?

[The scripts](../experiments/spread/README.md) now also log each stall of an event loop with its stack, and each step of an edit and of a put. All timed builds had that trace.
The machines were shared virtual ones, whose links are tunnels on their own cores. In most runs the hosts withheld one or two of four cores from a few of them.

## The independent run's figures

Its logs were gone, so 19 machines ran its layout again with a787ab65: pointer nodes on three of the stores, and two nodes that commit and build.

| It saw | We found |
|---|---|
| A store wrote 6.6 to 7.3 GB | **That is the kernel's count, and not the disk's.** At rest a node was charged 177 MB/s while its disk took 14. A replace wrote 1.8 GB to each disk. A log's zeros were written a megabyte at a time, Linux kept those in one page, and each sync counted all of it |
| The replaced table's edits took 4.2 s | **It did not come again.** With one plain request from the same machine as the edits, the worst p99 was 0.6 s, and 0.3 from another machine. The request filled the link of a node that also commits, and took 71 to 101 s. |
| Other tables' lookups took 364 ms, and their edits 0.5 s | **Not for lookups:** the worst were 70 ms, and edits 0.43 s. The trace did show two stalls of our own, which are below. Whether they were that run's is unknown |

## What was changed

| The trace showed | Change | Its own gain |
|---|---|---|
| The first rebase held each holder's event loop for 45 to 125 ms, to load classes. Nodes rehearsed only with eight idle cores | In a cluster of several hosts, half of the cores are enough | Such stalls of over 40 ms fell from about 18 to none, in 14 and 12 replaces on different machines |
| Noting the tables' reads held a builder's engine every 12 s | It gives way between batches | With 100,000 tables, the longest stall of each turn fell from 378, 214 and 284 ms to 91, 48 and 51 |
| A pack was read from its first holder, even if that was slow | Holders that have lately been quick come first | From hearing of a commit to showing it, 9.5 ms for 13 at p90, and 22 for 26.5 at p99. These are medians of six replaces each, in turn in one cluster |
| The further 300 ms for the last holders of shards nearly always ran out | It is gone | Less than 0.14 s: see the overlap below |
| The inflated count | The zeros go in pieces of 32 KiB | A store's metric rose by 2.1 to 2.3 GB over a replace, for 3.8 to 5.2. It costs a sync up to 25 µs in a bare test. Ratis's log is still counted 25 times too high |
| The sender's cores | [A Huffman code alone](quick-packing.md), by another model | In turn against one cluster, 11.1 s for 11.7 and 45 core-seconds for 50, as medians of six. **On other machines nothing:** 12.6, 13.7 and 13.3 s for 12.6, 11.0 and 14.8, with 5.0 GB sent for 4.1 |

| Tried, and left | Result |
|---|---|
| The rebase begins once one holder of each shard has its index (11e6e793) | With the 300 ms gone too, 1.11 s from asking for the index to the swap, for 1.25. **It was taken back**, since a reader, which is a model, showed that one fault could then make the builder wait 30 s or open the shards itself |
| Copies read packs from the committer, as they do with a bucket | A holder's p90 halved, but the slowest holder gained nothing, and each committer took half a core more |
| [A patch asks the holder that has lately been quick](../experiments/spread/quick-holder.patch) | 10.5 ms at p99 for 14, within the noise. Reading the table's edits from the store takes twice that |
| Hedging reads after 6 ms; no pause in the feed; moving a put after 0.3 s; 24 puts in flight; leaving every third replica for later; a longer queue on the links, or no pace | One to six replaces each, and no gain that could be told from the hosts. The sender was the limit in most |
| No cores reserved beside bulk work | The index came some 0.15 s sooner, in five replaces. It was left, for the lookups' sake |

**Wrong guesses.** We took the new coder for badly compiled, since it gained nothing. A profile showed it compiled within 0.1 s, and the packers at 24 core-seconds for 33.
We also expected our own stalls to make the edits' tail. But in many replaces one starved holder was the last for most edits, and once for 94% of them.

## The table: a787ab65 and 9def8dc8

Forty machines ran the two in turn, three times each. Every turn had a new cluster, the whole load and two replaces. None of 343 million answers was wrong or lost.
The newer build has all other work of that evening, and still had the overlap and [the sender's Huffman code](quick-packing.md), which were both taken back. The sender's bare link gave 555 MB/s, and the stores' 88 to 390, with a mean of 226.

| Medians of six replaces; latencies are the p99 of the worst 10 s, in ms | a787ab65 | 9def8dc8 | Target |
|---|---|---|---|
| **Live, s** | 13.6 | **12.2** | 11.9, which is twice the link's 5.9 |
| Each turn's two | 16.5, 11.5; 14.6, 16.3; 12.6, 11.4 | 12.6, 11.6; 12.1, 12.3; 12.6, 10.9 | |
| Of that after the last byte | 2.3 | 2.4 | |
| A bare echo | 14 | 11 | |
| A lookup in the replaced table; typically 4 | 32, and 37 at worst | **24**, and 32 at worst | The echo's plus 2 |
| A lookup in another; typically 2 | 17 | **17** | The same |
| An edit of the replaced table is visible; typically 43 | 134, and 224 at worst | **120**, and 194 at worst | 100 |
| An edit of another table is visible; typically 27 | 106 | 97, and 165 at worst | 100 |

**All three targets are missed, and most of the difference may be the hosts'.** In the last pair of turns the builds were within 0.5 s. The gain lies before the last byte, where the sender took 55 core-seconds for 62.
The stores' links need 5.2 s for two replicas and 7.7 for three, and the sender's cores 6.8.

| Phase of the new build's first replace, in seconds | Machines | Half had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| The first part begins | 4 builders | 1.2 | 1.3 | 1.3 | The command's start |
| The last byte leaves | 1 sender | | | 9.9 | Its cores and its link |
| Parts are saved | 4 builders | 10.4 | 10.8 | 10.8 | The slowest of the last puts |
| All replicas are written | 6 stores | 10.4 | 11.2 | 11.2 | Third replicas, which nobody awaits |
| Shards are fetched | 18 holders | 10.9 | 11.0 | 11.1 | There is no tail |
| Shards are indexed | 18 holders | 12.1 | 12.5 | 12.8 | Slower machines |
| Live | 18 holders | 12.6 | 12.6 | 12.6 | There is no tail |

| Until 90% had their shards | Computing | Sending | Withheld by the host | Waiting for the disk | Idle | What it waited for |
|---|---|---|---|---|---|---|
| Sender | 54% | 11% | 2% | 1% | 32% | Its start, and the last replies. About five threads were queued |
| Builder | 47% | 19% | 4% | 0 | 31% | A part spent two thirds of its time on its bytes, and the rest on its put |
| Store | 21% | 30% | 2% | 2% | 45% | Puts. Its link carried 160 MB/s each way |
| Serving node | 23% | 17% | 5% | 1% | 54% | Files |

## Past the limits

These had the load's rates on 24,000 tables, through the Java client. The old build ran once, and so did 5afaed1c. No answer was wrong.

| | a787ab65 | 5afaed1c | Target |
|---|---|---|---|
| The longest edit, s, with each committer in turn frozen for 12 s of a replace | 0.67, 0.64 | 0.90, 0.84; an earlier build had 0.75 and 0.92 | 1 |
| After a power cut at all nodes: the last is ready, s from the launch | 46 | **23** | 10 |
| No request fails, and edits are as quick as before | 68 | **52** | 15 |
| The mixed load on new processes: lookups that failed in 50 s | Not run | **3,141**; an earlier build had 2,579 | None |

**After the power cut**, the pointer service was ready in 10 s, the stores in 16 and the serving nodes in 14 to 23. The clients' waiting edits then took 30 s more, and the oldest 36 s in all.
The committers' four cores were full, with the compilers on one or one and a half. A builder also fetched and indexed shards of the large table, presumably for patches, just as their holders came back.
The new build's last check read every edited key from every copy. The old one's did so only for the large table: the generators spent all their retries on connections that the cut had left dead, which is mended.

**Under the mixed load**, batches took up to 1.3 s for the first 6 s, while the generators were themselves up to 0.9 s late. The failures came later, some 20 and 35 s after the load began.
One of the three generators, the same in both runs, then waited 2 s and was refused for 12 s, while the other two mostly went on. In the first run two serving nodes' engines had just become twice as busy. **The cause was not traced.**

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| Twice the link's time | The sender's cores, and right behind them the stores' links | While it sent, often only 0.3 of its 8 cores idled. With two stores starved, the other four ran at 200 to 290 MB/s |
| | The 2.4 s after the last byte have no single cause | The slowest of the last puts takes 0.4 to 1.0 s, the commit's acceptance 0.15, the index 0.7 to 1.2 at 25 to 30 ns a row, and the rebase and the swap 0.3 or more |
| Lookups within the echo's p99 plus 2 ms | A lookup in shards crosses its first holder's link four times | It takes 2.2 times the echo, in both builds |
| Edits visible in 100 ms | The slowest of 18 holders, whose host starves it | The acknowledgement takes 38 ms at p99, and a holder 24 from hearing of a commit. In the calmest turn edits were visible in 68 and 65 |

## What went wrong in the runs

- In one run the first load ended 24 s late, so an upload opened before the model was told. The benchmark reported that as one wrong result.
- The observer's logs of one run were lost, so the trials of reading from the committer and of hedging have no figures of their clients for the replaced table.
- The first power cut emptied `cluster.json`, which our script had copied without a sync.
