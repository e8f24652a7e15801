# One replace on the whole cluster, traced

A model designed, wrote and measured this.

## The questions for separate machines

On one host no link is a limit, and a billion rows don't fit. So these need the layout of [the earlier runs](many-builders.md#on-separate-machines).

1. No role's cores were full in those runs, and the upload went in bursts. Where does a part wait? What follows the last byte? Do lookups and edits suffer more beside an upload than a bare echo does? Does a billion rows load at all?
2. What do the first mends gain, each alone, on the same machines? Does it pay to send a file from the builder to each store node, or to put off its third replica?
3. With parts that leave in order, what bounds 300M rows? What does the pace of the links cost? Where do ten replaces at once, and a small one beside them, wait? What does a frozen or slow node cost?
4. Does a pace that excuses a machine which is held up end those lags? The last two questions of 3 are still open.
5. What are the final figures, beside 0.2.0 on the same machines?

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
