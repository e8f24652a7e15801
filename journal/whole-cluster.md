# One replace on the whole cluster, traced

A model designed, wrote and measured this.

## The questions for separate machines

On one host no link is a limit, and a billion rows don't fit. So these need the layout of [the earlier runs](many-builders.md#on-separate-machines).

1. No role's cores were full in those runs, and the upload went in bursts. Where does a part wait? What follows the last byte? Do lookups and edits suffer more beside an upload than a bare echo does? Does a billion rows load at all?
2. What do the first mends gain, each alone, on the same machines? Does it pay to send a file from the builder to each store node, or to put off its third replica?
3. With parts that leave in order, what bounds 300M rows? What does the pace of the links cost? Where do ten replaces at once, and a small one beside them, wait? What does a frozen or slow node cost?
4. Does a pace that excuses a machine which is held up end those lags? The last two questions of 3 are still open.
5. What are the final figures, beside 0.2.0 on the same machines?
6. Where does a small upload wait beside many large ones, and do the mends end that? With the uploader on a machine of its own, what do the replaced table's edits and lookups still suffer, and what follows
   the last byte? On one host every role starves the others, and they share a disk. Half of the layout will do.
7. On the whole layout again: ten at once, 20 whole copies, and a pointer node or committer that is killed, frozen or slow during a replace, as the Java client sees it.
8. Was it the window of a tenant's edits that held the replaced table up under those faults? Ten at once are still to be run.
9. Do edits keep up with saved parts once each kind is gathered? That takes a slow leader, a fast sender and a disk for each store node, but few machines.

Questions 6 to 9 have [a page of their own](cluster-waits.md), with later figures.

A build with timers logged each part, put, fetch and step of the commit. Each machine logged its cores and its link twice a second, and a bare TCP echo went to every node throughout.
There were four sittings, each on other machines. In each, the hosts withheld one to three cores from several machines, and which ones changed by the minute. So whole runs seldom
tell what one change gains, and the stages' own times are given instead.

## Where a part waited

The wrong guess was the earlier one: that the stores' links set the pace. With 150M rows, the upload often ran at 120 MB/s for five seconds while every role idled.

| Found | Change | That stage alone |
|---|---|---|
| The command held each part of 32 MiB while it cut it, so its collector copied them into fresh memory | `Splitter` keeps no rows that the file has as they are, and fewer pieces are packed ahead | The collector's samples fell from 574 to 64, of about 1,900. The plateaus went |
| 24 parts shared the link and ended together. With 40, the first file was saved after up to 4.4 s | Two parts for each builder are leaving, in order, and ten are in flight | The first is saved after 2.2 to 3 s, with 40 in flight. Most of that is now the command's start |
| A part was just over one row file, so 121 parts made 190 to 240 files. The tiny ones were fetched only at the commit | A file takes the last rows too | Copies waited 170 ms for them, and 2.2 s with a billion rows. Now 1 ms |
| Store nodes wrote into fresh pages, at 5 ms a MB | `CachedFiles`: a new file takes the pages of an old one | 76 ms a file with it switched off, and 10 ms in the run before |
| Java's exit waited for the client's thread | The command closes its client | From the result to the exit: 0.35 s, now under 0.1. Every command gains that |
| zstd was half of the sender's time | Matches of 7 bytes or more | On one core, MB/s: digits 144 to 293 (the first figure includes a cold start), host names 243 to 287, text 229 to 261, UUIDs the same. Sizes moved by under 2 points |
| A new table was staged whole, then in 4 shards, then in 16 | Parts say how large the upload is | Staging went on for 4 to 5 s after the commit began, and now for 0.5 |

## Slow machines

After that the sender set the pace, unless a host starved some node. Then 300M rows took 20 to 57 s in place of 12, for four reasons.

| Found | Change | That stage alone |
|---|---|---|
| A put that needed a throttled store node shared it with up to 31 third replicas that nobody awaited | A busy third holder is left to repair, unless the second is late | The longest put was 17 s in the worst of four runs, and 7.6 s in the worst of the next eight. Those spared an idle third holder too |
| `LinkPace` took a machine that was held up for a queue. One builder's puts took 2 s where another's took 0.2, and one copy lagged by 4 s | The rate doesn't fall while acknowledgements are overdue altogether | In the test's model, a link of 200 MB/s that is held up half the time carried 24 MB/s, and now 73. Steady links keep their queues. One that answers with 80 ms of jitter carries 29 MB/s for 22, with a queue of 50 ms for 2 |
| `BulkPace` took the same for a slow disk, and fell to 4 MiB/s in two seconds. With two such nodes, one put took 42 s | A write may be late by four times what the node's own sleeps are | Only in a unit test |
| The client sent up to a tenth of the parts again while its link was the limit, but not that one of 42 s, since every builder had such a part | It sends again once later parts have passed it, and only when nothing else is leaving | Only in a unit test |

Leaving the third replica to repair has a price. Under pressure a file is on two nodes for some seconds longer, and small objects that need repair wait behind it.

## Tried, and left

| | |
|---|---|
| The builder sends to all three store nodes | 9.0 s for 150M rows, against 9.3 to 10.7. The sender was the limit in all, and a single builder's link would carry three times as much |
| Builders send to the holders | Not built. It would spare the stores a third of what they send, but they are no longer the limit |
| No pace on the links | 11.8 and 12.8 s for 300M rows, against 12.6 and 13.3 in neighbouring runs. An echo to the builders once took 62 ms at p99 in place of 20 |
| As in CoDel, only a queue that has stood for 100 ms lowers the rate | The brake empties the queue now and then, so it never stood. The model's queues doubled or tripled |
| A smaller hash table for zstd | A fifth faster on digits, but text and host names grew by a seventh |
| An archive of the command's classes | Not built. The upload is opened after 0.6 s, and the first MB leaves after 1.1 to 1.5 |

## The final runs

Three machines sent the load, and a fourth of 8 cores the file. Its bare link to the builders gave 504 to 558 MB/s, so the packed file of 300M rows needs 6.2 s.

```sh
almanac bench edits --cluster cluster.json --rows 100k --tables 33333 --tenants 10k --edits 1233 --hot-edits 60 --keys 183k --probes 50 --start-at T --duration 80
almanac bench replace --cluster cluster.json --cli --rows 300M --replaces 3 --pause 8 --tables 1 --edits 300 --hot-edits 300 --keys 50k --probes 100 --start-at T
```

The builds took turns in blocks of three, each on a new cluster. No sender's answer was wrong or lost, nor any of the load's in the first two blocks. In the third and with a billion rows, the load was stopped before its last check.

| | Live, s | Of that after the last byte | The replaced table's lookups and edits visible, worst p99, ms | The others' |
|---|---|---|---|---|
| 5254fe8a | 15.4, 13.4, 12.5 | 2.0 to 3.3 | 69, 506 | 25, 130 |
| 0.2.0, whose two copies don't fit 16 GB | 64.1, 71.3, 65.9 | 23 to 34 | 2,949, 1,917, and 587 refusals | 21, 206, on two of the three machines |
| 6c20b933 | 16.0, 13.9, 15.8 | 2.4 to 4.4 | 56, 1,622 | 38, 199 |
| The same, a billion rows | 47.7 | 10.6 | 63, 2,163 | 26, 129 |

**The guards are missed,** as are the 2 s after the last byte, and the first MB in 0.5 s, which took 1.1 to 1.6. An echo's p99 was 14 ms in the first block and 21 in the third. In an earlier sitting, edits missed
their guard with no upload at all. The replaced table is timed from the sender, whose cores and link are full. Its puts from another machine were acknowledged within 330 ms. The waits of 1.6 and 2.2 s were not traced.

The sender is now the limit, with 7 of its 8 cores busy. With a billion rows, 2 s pass between the last fetch and the index, which was not traced, and the index takes 4 to 6.

| 300M rows, a fault from 3 s to 16 s | None | Store slow | Builder slow | Serving node slow | Store frozen | Serving node frozen |
|---|---|---|---|---|---|---|
| Live on the other copies, s | 13.1 | 12.7 | 14.1 | 16.7 | 14.8 | 13.0 |

A slow node ran for 5 ms in each 50. No run sent more bytes than that without a fault. The load ended early in the last. Its lookups, which don't fail over, waited up to 790 ms at p99 beside the slow serving node.
A new table's first load took 12.5 s, where it took 23 and 30 on other machines before parts told the size.

A storm of 10,000 uploads was live in 9.0 s. Nothing was changed for it. Of 170 a second, each was live in 132 ms at p99. 150M rows to 20 whole copies were not run.

### Ten at once

Five senders of 8 cores each ran `bench midnight --cli --large 2 --rate 34 --tables 500`, under the load.

| | All live, s | Builders off their mean | Small uploads: median, p99, ms | One of 100,000 rows from a quiet machine: median, longest, ms |
|---|---|---|---|---|
| Before the large ones | | | 71 to 116, about 220 | 380, 960 |
| 6c20b933 | 42, but **one sender's upload failed** | 22% | 170 to 326, 3,800 to 4,500 | 1,204, 7,211 |
| And a part leaves a slow builder only once | 34 | 11% | 181 to 248, 5,200 to 6,000 | 427, 5,928 |

The client had moved one part until its attempts were used up. Nothing was committed. That mend ran only once there. `CrewTest.partMovesOnlyOnceWhenEveryBuilderHasTurnedSlow` has covered it since.

**The small uploads' p99 is far worse than [before](midnight.md#on-separate-machines),** and a few got 429. With senders of 4 cores it was 1.2 s. The busiest builder's cores were full, and up to 400 parts are now in flight where
there were 240. Which of these is the cause was not traced.
