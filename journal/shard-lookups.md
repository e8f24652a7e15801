# Shards: lookups, and the rule of `auto`

A model did this work and wrote this page. [The file's side](shards.md) and [placement](placement.md#shards) have their own.

## The problem

A node holds only some of a table's rows, and a lookup of many keys must still be from one version, while holders switch files at different moments or fail.

| Option | Finding |
|---|---|
| The client sends each key to its shard | It would need the secret seed of the hash, and would have to agree on a version among the replies. Redis clients can't do either |
| The node forwards each shard's keys with a `min_version` | The holders answer from different versions, and keep no earlier ones |
| **The node resolves edits at its own version, and asks for the rest by the row set's id** | Chosen. That content never changes, so any node that has it will do, whatever version it is at. Clients need no change |

A node that lags through a switch still asks for the old file. The others keep their shards of it until every live holder has moved, for a minute at most. After that
the laggard's call fails, and it forwards the whole lookup. The same fallback covers a cut link, so no answer rests on the keeping.

## The way between nodes

A forwarded lookup takes a task, CBOR and an HTTP/2 stream, and passes through the engine's one thread on both nodes. That way was not measured for shards, since one thread can't carry
most of a node's keys. The RESP port was ruled out too, because its replies come in order and a read from the disk would hold up the rest.

So each event loop opens a connection of its own to each holder, by `CONNECT` on the HTTP port, which brings TLS and the check of the secret with it. Frames have numbers. A call is
sent, hedged and finished on the loop that read the request, and the holder answers on the loop that read the call. Only cold and heavy reads take a task.

## What it costs

Six serving nodes with one event loop each, one node for the other roles and the load generator shared **four cores** of a busy virtual machine. The table had 3M rows. Every answer was checked, and none was wrong.
These figures compare the cases with each other. The times are mostly waits for a core, and say little of separate machines.
With more nodes than cores, `almanac up` also leaves out the optimising compiler, which was noticed only [later](#runs-of-reads).

`bench edits --tables 1 --edits 10 --hot-edits 10 --shards N`, over RESP, with half of the lookups of 1 key, a quarter of 10 and a quarter of 100. The serving nodes use 0.6 cores with no lookups, which is taken off.

| Other nodes that a lookup may ask | Keys a second | Serving cores | p50, ms | p99, ms |
|---|---|---|---|---|
| None: whole copies | 100,000 | 0.63, 0.51, 0.59 | 0.74, 0.60, 0.57 | 5.1, 4.4, 5.5 |
| 1: 2 shards, 3 copies | 100,000 | 1.87, 1.60, 1.95 | 2.0, 1.5, 2.5 | 15.9, 16.5, 19.2 |
| 5: 16 shards, 1 copy | 100,000 | 2.22, 2.29, 2.27 | 4.5, 5.3, 5.6 | 27.8, 28.2, 31.4 |
| None | 15,000 | 0.10 | 0.73 | 3.6 |
| 1 | 15,000 | 0.29 | 1.1 | 5.1 |
| 5 | 15,000 | 0.76 | 1.8 | 11.2 |

The first three were run in turn, three times. The last three were run once. At such rates a lookup's cost is that of waking threads with cold caches, so it follows the number of nodes, and not the keys.

`bench lookups --threads 1`, a closed loop on one node, once, in keys a second:

| Style | Whole | 2 shards | Ratio |
|---|---|---|---|
| HTTP, 1 key | 16,500 | 13,000 | 0.79 |
| RESP, 1 key | 92,900 | 38,600 | 0.42 |
| RESP, 16 commands in a pipeline | 496,600 | 94,200 | 0.19 |
| RESP, 100 keys | 818,900 | 598,200 | 0.73 |

The least that a sharded lookup can cost is a whole one's work, a write and a read on each side, and a copy of the rows. Batches take twice a whole copy's processor time a key, over both nodes. Pipelines take six times as much.
At first each command made its own call, and they ran at 48,600 a second. Asking once for all the commands of a loop's turn gave 88,400, by itself. The rest was mostly the RESP server's
handling of a reply that comes later: a charge, several futures and a buffer for each command.

A node that has all the shards takes the old path, behind one test of its stripes. So three nodes with three copies pay nothing for lookups, whatever the number of shards. That was not timed.

## Runs of reads

A connection's neighbouring reads of one table now wait as one command. The worry was that one lost shard would then fail its neighbours. So a run whose rows come to nothing is taken apart, and each read takes the old way.
With the only holder of one shard of 16 frozen, a pipeline of 500 gave 466 right answers and 34 errors.

The same layout on **three** cores, `bench lookups --threads 1`, in thousands of keys a second. The builds were not alternated, and other work shared the machine's caches. Every answer was checked.

| Style | Compiler | Whole | 2 shards, before | Now | Ratio to whole |
|---|---|---|---|---|---|
| 16 in a pipeline | Quick only | 586, 498, 487 | 59, once | 384, 290, 303 | 0.61 |
| | Both | 838, 792, 782 | 46, 179, 209 | 159, 413, 470 | 0.52 |
| 1 key | Quick only | 103, 87, 80 | 18, once | 59, 41, 39 | 0.47 |
| | Both | 106, 104, 111 | 19, 42, 45 | 46, 56, 73 | 0.53 |
| 100 keys | Quick only | 925, 919, 875 | 634, once | 768, 650, 639 | 0.71 |
| | Both | 1,983, 2,175, 2,399 | 688, 1,154, 1,388 | 1,160, 1,232, 1,507 | 0.57 |

Ratios are of medians. The single runs came at a slower moment, when whole copies gave 395, 62 and 676. With both compilers the first two rounds with shards were still compiling, and the last gives 0.60, 0.66 and 0.63.

**Under the mixed load, no gain could be shown.** Through the Java client at 100,000 keys a second, with both compilers and less the idle nodes' 0.39 cores, whole copies took 0.19 cores. Two shards took 0.53 before, and 0.64 and 0.31 now.
At 3,600 lookups a second a turn of a loop seldom has two, so there is nothing to gather. A whole copy's lookup wakes one thread, which reads once and writes once. One that asks another node wakes three times, with three reads and three writes.
So where waking is most of the cost, asking one more node takes up to three times as much, and only waiting for company could lower that.

The Java client's `LATER` was a fourth write, and woke the client once more. It now waits up to 2 ms to leave with the reply. That was not timed by itself.
Requests over HTTP are not gathered. Their calls already share one write for each turn, and they run at 0.8 to 0.9 of a whole copy's rate.

## Routing by key in the client

It is not built. It would bring a single key down to a whole copy's cost, and do nothing for a batch, whose keys must be read at one version.

| Obstacle | |
|---|---|
| The client needs the hash's seed | That is one secret for the whole cluster. With it a tenant could choose keys that collide, in its own tables and in any other that it can get keys into |
| Without the seed, replies could name a key's shard, for the client to remember | It helps only keys that repeat, and gives away up to eight bits of the hash |
| A client never goes back in versions, so a node that lags must first catch up | On whole copies with 100 edits a second, lookups that went to any of three nodes took 0.37, 0.38 and 0.42 ms on average. In turn with those, lookups that kept to one took 0.24, 0.21 and 0.20. Colder caches are part of that. It is about what asking another node costs on this machine |

Counting wake-ups in the mixed load, it would save a fifth with 2 shards on 6 nodes, and about an eighth with 16 on 20. On a slow network, with single keys and few edits, it would halve the wait.

## Hedging

The first rule asked another holder after 10 ms, and then passed the late one over for a second. On cores that were already full, that collapsed: in one run of 200,000 keys a second, 16,000 lookups got 503
while the nodes warmed up. The likely cause, which was not traced, is that every call was late, so each was sent up to three times, and all nodes turned to whichever holder had not been late yet.

Now a holder's head start is 10 ms and twice its recent delay, and holders are ranked by that delay. If all are slow, none is hedged early. A frozen one costs one head start, about twice a second.
At 500,000 keys a second, which is more than those cores can do, lookups then queued for up to 28 s, and none failed. That run had another layout of nodes than the first, so the two are not a clean pair.

`Hedged` is the one hedged call. It needs no task, so forwarded lookups and the directory use it too.

## The rule of `auto`

Shards make a replace quicker once, and lookups dearer all day, by about one to two whole lookups for each further node. So a file gets no more shards than it gains from.

| Rule | Why |
|---|---|
| None while there are no more serving nodes than copies | Each node would hold everything anyway |
| None up to 1 GiB of a copy | A holder should fetch and index that in about two seconds, mostly while the file arrives |
| Above that, the fewest that leave no node more than 512 MiB | A file of 2 GiB then takes 4 shards, and a lookup asks at most three other nodes |
| No more than use the nodes evenly, to within 30% | 16 on 20 nodes, and 2 on 6. More would only spread a lookup further |
| Smaller ones if a node has less than that free, or less than four times that of memory | Otherwise the file wouldn't fit, or would push other tables to the disk |
| A table keeps its number until its file is half as large again as that allows, or has shrunk much | A change deals all shards anew |

The first version gave every large file the even number at once. On 20 nodes, a file of 1.1 GiB would have had 16 shards, to save a second. The second went by the size of a shard, and gave files of 2 to 4 GiB eight. But with 24 copies of shards on 20 nodes some get two, which is no better than four shards. The two sizes are judged from the figures above, and were not tuned. Runs of reads leave the cost of a further node as it was at usual rates, so the rule stands.

## Under faults

The checker's two tables with large files are now in 1 to 16 shards, with fewer copies than there are serving nodes. The first three runs had four cores.

| Run | Faults | Result |
|---|---|---|
| Three nodes | A pause, a kill, and a kill in a fold | 52,979 lookups exact. Two other checks failed, neither on account of shards: the list of builders in a retried opening, and the model's count across a rename |
| Three nodes, TLS | A copy killed in mid-upload | 15,755 lookups exact, and no promise broken |
| Four serving nodes of 14, TLS | A copy killed, and one added | Spoilt: the cores were overloaded, the sources changed under it, and it was cut off with writes open. One of 41,762 lookups didn't fit the cut record, in its last seconds and on a table without shards |
| The default layout, later and alone on 32 cores: `--seed 1 --faults 14` at f894f24c | Pauses, outages of the pointer service, a killed builder, changes of members, and a drain of a serving node | 85,835 lookups answered, and no promise broken |

So removals of serving nodes, rolling restarts, lost zones and cut links have not been through the checker with shards.
