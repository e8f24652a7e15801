# The whole cluster beside its limits

A model designed, wrote and measured this. It follows [the waits](cluster-waits.md).

## The questions for separate machines

On one host no put overtakes another, no link is a limit, and a billion rows don't fit.

1. What do the replaced table's edits gain when parts ride with them, and when swaps keep their order, each alone and at full size? What is left after the last byte?
2. Do the bare links bound ten replaces at once and 20 whole copies, or does their pace? Where does a billion rows wait after its last byte?
3. What are the final figures, beside 0.2.0 and the bare links, also under faults and at ten times the load?

The first sitting took questions 1 and 2, on 35 machines and seven more that sent files and the load. Its build [logged long waits](../experiments/waits/README.md), and could switch each change off between two replaces.
Hosts again withheld up to 2.5 cores from some machines. Latencies are the p99 of the worst 10 s, and an edit is visible once all 18 holders have shown it.

## The replaced table's edits

| Found | Change |
|---|---|
| A batch of saved parts waited for the edits in flight, and the next edits waited for it | Parts ride in the edits' batch, and may follow a commit in flight |
| A pack may leave 5 ms after the last. If it was saved sooner, its swap passed the one that it follows, and failed with all behind it. No trace showed that: a test's requests ended in another order | Such a swap stays behind, and leaves with the other (`PackedSwap`). Other tables' swaps don't wait |
| A merged run of edits was fetched by the threads that make the index, and after all of its pieces. On 13 of 18 holders, edits stood still for 170 to 640 ms | Keyed files have threads of their own |

Parts without idempotency keys skip the committer, so the client could have dropped its keys. But a late twin of a part would then replace the one that the copies have fetched, and other senders would gain nothing.

| 300M rows, in the order of the runs | First | Neither of the first two changes | Both | Only riding | Only order | Both, twice more † | Both |
|---|---|---|---|---|---|---|---|
| Acknowledged, ms | 189 | 89 | 57 | 56 | 62 | 52, 68 | 46 |
| Visible, ms | 528 | 183 | 111 | 108 | 148 | 94, 112 | 195 |

† With an earlier hedge, and with no pace.

So on a sound cluster the two save some 30 ms of an acknowledgement, and one run each can't tell them apart. The seconds of the earlier runs had gone with the gathering of batches.
The 528 ms were the wait behind the index. With the third change, two clusters' first replaces had 126 and 256.

## After the last byte

| Change | That stage, before and after |
|---|---|
| All shards are asked at once whether any key repeats. They had been asked for their duplicates one after another | 0.1 to 0.3 s; under 0.03 |
| An upload in parts never practised its rebase or read its edits ahead, since that went by the rows of one part | The rebase took 0.3 to 0.8 s on other machines; 0.1 to 0.3 |
| A few edits are rebased while the late holders index, and a small table is compared while the copies fetch it | The wait that it overlaps took 0.1 to 0.3 s |

## Small uploads beside ten large ones

A recording showed the builders' one engine thread standing still for 200 to 430 ms, each time in the allocation of a page. Their heaps grew from 0.3 to 3 GB in six seconds, into memory that the host had yet to give.
All other roles touch their heaps at the start. The four builders of one run each had another setting:

| Builder | Longest wait for the engine's turn, ms | A small upload's waits at the builder, p99 | Longest upload of 100,000 rows | Heap's peak, GB |
|---|---|---|---|---|
| As it was | 331 | 745 | 3,478 | 2.2 |
| 4 GB touched | 120 | 208 | 1,126 | 3.0 |
| That, and 17 parts in hand for 34 | 98 | 179 | 1,257 | 1.9 |
| **2 GB touched, and 17 parts** | 125 | 189 | 1,109 | 1.8 |

Fewer parts cost nothing, since only twelve puts are under way: those builders saved 208 and 220 parts, against 221 and 161.

## Twenty whole copies

We had put their time down to the slowest copy's link. It was the pace. A copy whose host starves it acknowledges in bursts, and the brake took each gap for a queue.
Now the gaps widen the target, by up to 12 ms. In the test's model, a link of 200 MB/s that is held up half the time carries 99 for 72.

| 150M rows | Live, s | After the last byte | Edits visible, ms: replaced, others |
|---|---|---|---|
| The old pace | 21.7; 18.7, 16.1 | 11.9; 11.7, 9.9 | 393, 141; 107, 73; 103, 74 |
| No pace | 14.8 | 7.5 | 198, 102 |
| Widened by up to 20 ms, on all links, in turn with the last two of the first row | 14.2, 13.3 | 5.9, 7.1 | 133, 101; 161, 96 |

| Tried | Result |
|---|---|
| No bound on the widening | After a link fell to a tenth, its queue of 280 ms kept the connections silent, and so excused itself for good |
| Up to 20 ms | The model's uneven machine settled at 5 MB/s, just above the rate at which a queue counts as someone else's. That cliff is still there, at other settings |
| Up to 12 ms on all links, with 300M rows in shards, three times in turn | No faster: 11.8, 12.2 and 11.8 s against 10.8, 10.9 and 11.5. The other tables' edits were visible in 166, 130 and 78 ms against 79, 84 and 75 |
| **Up to 12 ms, only between copies** | Chosen |

## Tried, and left

| | |
|---|---|
| [The builder sends to two store nodes at once](../experiments/waits/README.md), where the second pulls from the first | In turn, a put took 0.24, 0.35 and 0.67 s on average against 0.39, 0.43 and 0.50. The replaces took 12.1, 10.1 and 12.4 s against 13.6, 10.4 and 10.8 |
| A shard's call is hedged after 4 ms and one usual delay, where it was 10 and two | 20 ms at p99, between runs of 21 and 20 |
| Each holder of a team indexes another shard first, so that the rebase can begin sooner | Not built. The rebase is now the smallest stage |

## Patches with every holder lost

A [glimpse](shards.md#with-every-holder-lost) kept its stripe open for 3 s, and there were eight places. Now it keeps only the rows, so we expected any rate that the link allows. The simulation agreed, and real processes didn't.
On three cores for five nodes, with 60M rows and the quick compiler, a builder makes five to ten glimpses a second, and more of them only starve the opening of the rest.

| Patches for 8 s; one run each | 5 a second: median and longest wait, s | Over 1 s, of 40 | 15 a second |
|---|---|---|---|
| Before | 0.8, 3.4 | 19 | 4.2, 8.0 |
| Eight at once, and a line of 3 s | | | 7.4, 11.8 |
| **Two at once, and a line of 0.5 s** | 0.7, 3.7 | 10 | 4.0, 9.4 |

So the limit is now the builder's speed and no fixed count, but **little was gained here**. One glimpse costs a thirtieth of opening everything, since it pays for each file's catalog and mapping. Only an index in the store would end the wait.

## The final runs

The second sitting ran 6a41e30b on new machines, where the pointer nodes had four cores too. Only the builders logged their waits. [The commands](whole-cluster.md#the-final-runs) were as before.
The plain replaces of 300M and a billion rows had the whole load, and the other cases its rates on 24,000 tables.

The bare links were timed first, all at once. The uploader's gave 724 MB/s to the builders. With both directions busy, the stores' gave 142 to 399, with a mean of 232, and the serving nodes' 69 to 431.

| 300M rows, in order | 1 | 2 | 3 † | 4 | 5 † | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Live, s | 12.1 | 12.4 | 10.7 | 11.1 | 11.2 | 12.0 | 13.4 |
| Of that after the last byte | 2.5 | 1.6 | 2.2 | 2.1 | 2.2 | 1.8 | 2.4 |
| Its edits acknowledged, ms | 201 | 104 | 73 | 221 | 54 | 94 | 91 |
| Its edits visible | 252 | 150 | 119 | 254 | 586 | 178 | 1,122 |
| The others' edits visible | 86 | 77 | 85 | 203 | 129 | 97 | 242 |
| Lookups: its own, the others' | 17, 9 | 21, 11 | 18, 17 | 21, 23 | 37, 21 | 21, 18 | 92, 35 |
| A bare echo | 7 | 9 | 9 | 9 | 26 | 14 | 29 |

† With the old pace between copies, and left out of the medians. They were among the quickest, as in the first sitting. The difference lies before the last byte, where that pace should have no effect, and it was not traced.

In runs 5 and 7, one holder's host took up to two of its four cores, and its echo took 42 and 66 ms. It never counted as slow. In run 4 all tables' commits stalled for 0.3 s, which was not traced.

Release 0.2.0 ran just before on the same machines, and not in turn. Its first replace took 81.3 s. We stopped the second after 140 s, so its sender's answers had no last check.

| Stage of 300M rows | Target | Measured | Limit |
|---|---|---|---|
| **The whole**, s | Twice the link's 4.6 | **12.1** | On the first sitting's link of 497 MB/s, twice its time was 13.3, and runs took about 11 |
| The command's start | 0.5 | **1.2** to the first MB | Starting Java, opening the upload and cutting a part |
| Sending | | 7.8 to 9.8 | Each store takes in and passes on 1.65 GB: 7.1 s at their mean rate, and 10 at the median. The uploader has 5 to 6 of its 8 cores busy, and sends 4.1 GB where 3.3 would do |
| **From the last byte to live** | 2 | **2.1** | The next four |
| The last parts are saved | | 0.1 to 0.9 | Two hops of 13 MB take 0.15 on idle links, but some twenty puts are still under way |
| The commit is asked for, and taken on | | 0.2, and once 0.5 | Two swaps and a barrier |
| The index | | 0.6 to 1.0 | 56M rows on four cores, at 36 to 50 ns a row |
| The rebase and the swap | | 0.3 to 0.8 | Some eight round trips |
| **Lookups**, ms | The echo's 9, plus 2 | **21** | A lookup takes one echo, and then the slowest of up to five. Drawn from this run's echoes, that is 16 at p99 over the whole run, where lookups took 24 |
| **Edits visible**, ms | 100 | **252**; 97 on the others | The slowest of 18 holders. The best window of the run had 89 |

| Other case | Target | Measured | Limit |
|---|---|---|---|
| **A billion rows**, s | 40, at the rate of 300M | 31.5; its first load 37.3 | The stores ran at 229 MB/s each way, which is their bare rate |
| After its last byte | | 4.8, of which the index took 3.1 | 187M rows on four cores |
| Its lookups and edits visible, ms | 11, 100 | **19, 185**; the others' **16**, 66 | Before the window of the commit, 93 to 102 |
| **20 whole copies**, s | 8.4 after the last byte | 14.2 and 12.4, of which 8.3 and 7.3; the first load 18.5 and 12.2 | Each takes 1.7 GB, at 217 MB/s. The index takes 1.8 |
| Its edits visible, ms | 100 | **206, 169** | |
| **Ten at once**, s | 1.5 times the limit | 31.6. In the first sitting 29.5, and 23.2 with most of the mends | The stores ran at 241 MB/s, which is their bare rate. Three replicas need 24 s of that, and the two that are awaited 16 |
| Builders off their mean | 20% | **27%** in processor time. Their bytes were within 15% | One had a quicker processor, we suppose |
| Small uploads meanwhile, ms | Twice 68 to 74, and a p99 of 327 to 508 | 97 to 102, and 348 to 467 | From a machine of their own, the p99 went from 289 to **807** |
| New files of 100,000 rows from such a machine | | 627 at the median, and 2,048 at worst | Alone, the worst was 619 afterwards, and 2,228 on the new processes before |

| A fault from the 4th second to the 16th | Live, s | Longest edit of the replaced table, s | Of the others | Lookups at p99.9, ms: replaced, others |
|---|---|---|---|---|
| Leader killed | 10.4 | 0.4 | 0.4 | 39, 18 |
| Leader frozen | 10.4 | 0.6 | 0.6 | **58**, 40 |
| Leader ten times slower | 10.2 | 0.5 | 0.4 | 45, 44 |
| Committer killed | 10.8 | 0.8 | 0.9 | 33, **68** |
| Committer frozen | 12.0 | **2.0** | **1.6** | 47, **73** |
| Committer ten times slower | 11.3 | **2.1** | **1.4** | 34, 44 |

No lookup failed. A slow node now says so within a second, and the replaced table fares about as the others do. The frozen committer was that cluster's first fault, so its successor knew none of its tables. That is a guess, and neither miss was traced.

In the first sitting, before that detection, a slow committer cost 2.7 s. And a freeze of the leader cost **9.8 s**: it came just as the voter that had been killed before it rejoined, on two starved cores. With that voter still slow, a slow leader cost 6.3 s.

### Ten times the load

Ten committers and 18 generators ran [as before](runs-on-many-machines.md#ten-times-the-traffic), for 50 s after a warm-up of 40. The cluster carried 39,600 edits and 5.9M keys a second, and none of 546M answers was wrong.
Some 5,000 attempts at edits got 429 in the warm-up, and nothing failed after it. The guards are **missed**.

| p99 in ms, from the best generator to the worst | First 10 s | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| Lookups | 10 to 2,146 | 12 to 2,458 | 10 to 1,319 | 25 to 145 | 235 to 7,045 |
| Edits visible | 131 to 165 | 171 to 606 | 222 to 291 | 208 to 315 | 700 to 1,163 |

A serving node needs two of its four cores for that. In the last window one's host took 2.7, and it said that it was slow. These generators don't fail over, so their lookups queued there. The earlier seconds were not traced.

### What went wrong in the runs

- The benchmark reported one finding: "an upload opened at version 3018 got base 2919". The sender's timetable ran 2 s ahead of the observer's, so the upload had opened before the model was told.
- A billion rows were refused for a NUL. Their generator had run out of memory and left holes.
- Three more runs never began or were stopped unchecked, since their uploads came before their tenants.
- **Mixed lookups on shards** still cost [three wake-ups for one](shard-lookups.md#runs-of-reads). Nothing was changed for that.
