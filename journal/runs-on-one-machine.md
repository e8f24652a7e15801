# Runs on one machine, up to 0.2.0

"This release" is 0.2.0. [Performance](../docs/performance.md) has the current figures.

Every answer in these runs was checked, and none was wrong or lost. [The benchmarks](../bench/README.md) say what each command does.

Unless a section says otherwise, one otherwise idle AMD EPYC virtual machine with 32 cores, 128 GB and one disk ran 3 pointer
nodes, 1 store, 1 committer, 1 builder, 3 serving nodes and the load. Its host is shared, so runs vary. *The load* is 4,000 edits/s
and 600,000 keys/s on 100,000 tables. A p99 is that of the worst 10 s window. Bold figures **miss** their target.
Figures marked *0.1.0* are of that release or a build just before it, and have not been measured since. All others but the main job's are of 0.2.0-preview,
which hashed files with XXH3 and confirmed an S3 put with one request. This release takes longer for both.

## Targets

| Case | Target | Result | Beside | Bottleneck |
|---|---|---|---|---|
| [Replace under fire](#the-main-job), 300M rows | 8 s, within the guards | **13.8 s**, and 14.1 at worst. **Two runs of three missed a guard** | 0.2.0-preview: 11.0 s, and 22.8 at worst | Not traced |
| [Wide rows](#other-uploads) | No slower | 8.5 s; **lookups at 5.1 ms** | | Not traced |
| [An aged table](#other-uploads), with 26M edits | 1.25 times as long | **1.5 times** its machine's plain run, outside the guards | | Every edit is met after the last byte |
| [Paced over ten minutes](#other-uploads) | 2 s from the last byte | **6.1 s**; **edits waited up to 0.6 s** | | Not traced |
| [Replace on 20 machines](runs-on-many-machines.md#a-replace-on-20-copies) | 4 s from the last byte; 1.5 times the packed file's transfer | **16.7 s; 10.7 times**; outside the guards | Release 0.1.0, on other machines, whose uploader's link was a quarter as fast: 41.8 s | The slowest copy's link and cores |
| [A nightly file](#a-nightly-file), 1% changed | 3% of the bytes; 1 s from the last byte | 2.0%; **1.1 s**, and **1.8** the first time | Release 0.1.0: 100% | Not traced |
| [An identical file](#a-nightly-file) | 0.1%; 0.5 s | 0.003%; 0.1 s, and **0.8** the first time | | |
| [Lookups of IP ranges](#kinds-of-key-and-formats) | A third of exact keys' speed | 0.50 for IPv4, and 0.41 for IPv6 | | |
| [The same on an aged table](#a-nightly-file) | The same to the store; 1 s from the last byte | **9%**; 0.6 to 1.0 s, for 50M rows with 4.3M edits, in [one run](aged-tables.md#figures) | | The bytes were not traced |
| [Edit acknowledged](#edits), p99 | 10 ms | **15**, and 30 at worst | Release 0.1.0: 19, and 26 at worst | A put and a Raft entry in series, after a wait for the round |
| [Edits at peak](#edits) on one table | Twice PostgreSQL's | **0.5 to 0.7 times** with 512 clients; **1.07 times** with 2,048 | PostgreSQL, unreplicated: 43,500 to 46,900 a second | An edit's latency, then the committer's one thread |
| [The history](#the-historys-bytes), for each byte of a wide edit | 3 bytes | 1.6 to 2.3; **a patch of a row that was put stores the row** | Release 0.1.0: 11, with the table | |
| [Lookups](#lookups-beside-valkey) a core: unpipelined; 128 deep; in batches | Level; twice; 3 times | Level; **1.3 times; 1.3 times** | Valkey | The kernel's TCP; cache misses; checked reads |
| [Memory](#a-nightly-file) for a row of 27 bytes | 37 bytes | 37.0 | Release 0.1.0: 31.5; Valkey 69.6 | |

These are *0.1.0*'s:

| Case | Target | Result | Beside | Bottleneck |
|---|---|---|---|---|
| [One hot table](#edits) | 10,000 edits/s within the guards | Met | | |
| [An empty serving node; a cold start](#failures) | About 10 s more than the transfer | 5.7 s; 11.1 s | | |
| [Quiet load](#a-quiet-load) of 100M rows | Twice the fastest peer | **0.99 times** | RocksDB | Receiving and saving couldn't overlap |
| [Upload storm](#other-uploads): 10,000 tables | 10 s, within the guards | **14.9 s**; [**not the lookups' guard** on separate machines](runs-on-many-machines.md#a-storm-of-uploads) | | |
| [A node killed or frozen](#failures): edits resume; the client's p99.9 | 1 s; 50 ms | **1.4 s** at most; 18 ms. [On 20 copies, **up to 1.6 s** for the pointer leader, and under 0.7 for the others](runs-on-many-machines.md#a-node-of-each-role-killed) | | |
| [An hour of the load](#the-soak) | Latencies within 10%; memory flat | 25 of 26 curves level; **serving nodes' memory grew 11%** | | Edits gather in tables |
| [Ten times the traffic](runs-on-many-machines.md#ten-times-the-traffic) | Within the guards | Carried, but **outside the guards** | | The links |
| [100 serving nodes and a million tables](runs-on-many-machines.md#a-hundred-serving-nodes-and-a-million-tables) against 5 | A node pays only for its tables; edits within 20% | It does; the median holds, **but not the p99** | | The pointer service's snapshots |

## The main job

A replace of 300M rows (8.1 GB) in one request, under the load, from the first byte to live on every copy:

```sh
bin/almanac bench replace --copies-dir /dev/shm --sample 20k
```

**The copies were on a RAM disk.** The two sides ran in turn. Each p99 is the worse of the replaced table's and the others'.

| | Target | Three runs | 0.2.0-preview |
|---|---|---|---|
| Live on every copy, s | 8 at the median, none over 11 | **14.1, 13.8, 13.4** | 22.8, 11.0, 10.6 |
| Of which after the last byte | | 2.2, 2.4, 2.2 | 13.2, 3.3, 3.3 |
| Lookup p99, ms | 5 | **5.1**, 3.4, 3.0 | **9.0**, **5.8**, 4.9 |
| Edit visible on every copy, p99, ms | 100 | 69, 77, **124** | **6,029**, 87, 66 |

The other guards held in this release's runs. They hold narrowly: on a host that is shared with other work they are missed, and the job takes over 15 s.
The preview's first run stalled, for a cause that was not traced. Where fresh memory is slow, the job takes several seconds longer.

The store's rows are 35% of the file. With the edits, the kernel counted **55 to 58%** for the store's process (target 50%).
[The journal](cheaper-rows.md) has the cost of each stage.

### A nightly file

```sh
bin/almanac bench replace --copies-dir /dev/shm --changed 0.01 --nights 2 \
  --tables 1 --edits 0 --hot-edits 0 --keys 0 --warm-up 0 --pause 1
```

One run of each, with no load and `build_threads=5`. On the first night the builder also fetches the previous file.

| Seconds on the first night, and the second | Live | After the last byte | To the store and each copy, of a new table's bytes |
|---|---|---|---|
| 300M rows, 1% changed | 15.0, 13.2 | **1.8, 1.1** | 2.0% |
| 300M rows, identical | 15.3, 6.0 | **0.8**, 0.1 | 0.003% |
| 100M rows, 1% changed and shuffled | 13.2, 10.9 | **1.6, 1.1** | 2.0% |

With the default threads, on a machine whose fresh memory was often slow, the first row took 34.2 and 9.0 s. The builder's copy of the previous file is written to its disk
without pacing. That is the likely source of a burst of writes which held up a small sync there for 0.5 s. So give a builder a disk of its own.

The bytes of many nights come from `--rows 5M --nights 30 --serving 1`. They are shares of the table, which is 47.6 MB in the store.

| Night | A copy fetches | Its mappings grow |
|---|---|---|
| Most | 2.1% | 1% |
| Every third, with a merge of the differences | 7.9% | 1% |
| The sixteenth, with a fold | 102% | They double for a few seconds, and then start over |
| The mean of 30 | 7.1% | 15% at most between folds |

The store's objects grow by as much. Over many folds the mean is 10.2%. A changed row costs about 19 bytes, where Hollow's delta has 11.
[The journal](folds.md) has each night.

### With S3 as the store

```sh
bin/almanac bench replace --copies-dir /dev/shm --warm-up 45 --sample 20k \
  --setting s3_endpoint=http://127.0.0.1:17206 --setting s3_region=us-east-1 --setting s3_bucket=check
```

*0.1.0.* The main job at full size, on 100,000 tables, ran once. SeaweedFS from conda-forge was on loopback and on the same cores and disk, started as in
`bin/check-s3` with volumes of 1 GB, and with explicit keys. It does not sync its writes by default. Data files were compressed.

| Live on every copy | Lookup p99 | Edit visible, p99 | Failed requests | Wrong answers |
|---|---|---|---|---|
| 22.2 s | **9.1 ms** | **371 ms** | 0 | 0 of 48M |

## A quiet load

*0.1.0.*

```sh
LOADS="almanac rocksdb" ROWS=100000000 bench/peers/compare load
```

100M rows, from a CSV file to answering, with one store and one copy, both on the disk. The sides ran in turn.

| Side | Three runs, s |
|---|---|
| Almanac, one request | 5.87, 5.28, 5.51 |
| RocksDB: sort, write, ingest; no validation, no network, no second copy | 5.71, 5.23, 5.48 |

Receiving the file takes 2.6 s in a new process, and saving and copying it 2.8 s more.

With a builder's heap of 2 GB, `bench load --copies-dir /dev/shm` took 9.4 s for 4 GB and 22.7 s for 8 GB, once each.

## Other uploads

One run each, under the load with `--tables 20k --tenants 6k --copies-dir /dev/shm`.

| Case | Result, s | Lookup p99, ms | Edit visible p99, ms |
|---|---|---|---|
| `replace --rows 20M --wide-columns 15`: 8 GB of wide rows | 8.5 | **5.1** | 55 |
| `replace`, to compare with the next. Fresh memory turned slow in both | 14.9 | 4.8 | 55 |
| `replace --aged 26M` | **21.7** | **17.8** | **171** |
| `replace --pace 600`: ten minutes, 180,000 racing edits; from the last byte | **6.1** | **8.6** | **532** |
| *0.1.0.* `storm --window 5`: 10,000 uploads | 14.9 | 4.7 | 39 |

## Kinds of key, and formats

`bin/almanac bench keys`, one run, with 3M rows of each [kind](../docs/use/keys.md):

| | Exact | Two columns | `ignore_case` | IPv4 ranges | IPv6 ranges |
|---|---|---|---|---|---|
| A serving core's time for a key, ns | 681 | 745 | 779 | 1,350 | 1,668 |

`bin/almanac bench load --client --format FORMAT` sends 100M rows through the Java client to one store and one copy, both on the disk. One run each:

| | CSV | JSON Lines | Parquet |
|---|---|---|---|
| The file, MB | 2,700 | 5,600 | 812 |
| Live, s | 11.7 | 14.0 | 10.7 |
| The builder's CPU, s | 39 | 75 | 43 |

## An operator's requests

Seconds by `curl`, once each, on a new and quiet cluster with one node of each role and three pointer nodes. The web page makes the same requests.

| Rows | The history | A row's old value | 1,000 rows of an old version | A merge of 100,000 rows | A Parquet export | A purge's reply | Deleting the tenant |
|---|---|---|---|---|---|---|---|
| 1,000 | 0.08 | 0.04 | 0.04 | | 0.07 | 0.16 | 0.12 |
| 20M | 0.08 | 0.07 | 0.12 | **1.6** (target 1) | 5.0 | 5.2 | 0.11 |

## Edits

With no upload and 600,000 keys/s. Release 0.1.0 ran in turn with it.

```sh
bin/almanac bench edits --rows 2M --tables 3k --tenants 1k --other-rows 2M --warm-up 25 --duration 15 --window 5
```

| At 4,000 edits/s, worst window of 5 s | Target | Three runs | Release 0.1.0 |
|---|---|---|---|
| Acknowledged on the most edited table, p99, ms | 10 | **29.6, 13.9, 15.4** | 25.6, 18.8, 18.6 |
| The same, on the others | 10 | **22.4, 12.3, 12.4** | 20.4, 15.2, 14.3 |
| Those visible on every copy, p99, ms | 100 | 36, 24, 26 | 23, 18, 17 |
| Cores of all nine nodes | Half of 0.1.0's | **8.5, 7.6, 7.9** | 10.0, 9.8, 9.7 |
| Their resident memory, GB | | 13.3, 13.5, 13.6 | 8.6, 8.6, 8.6 |

The host took CPU time from the first run of each. At the median an edit is acknowledged in 6 to 8 ms, and visible in 16 to 19. The journal has an edit's
[budget](edit-cost.md), and [a trace of its tail](edit-tail.md).

At 10,000 edits/s on one table, release 0.1.0 acknowledged with a p99 of 38, 38 and 32 ms, showed edits on every copy in 46, 51 and 37, and answered lookups in
2.2, 2.5 and 2.1: `bench edits --rows 2M --hot --edits 10k --tables 100 --tenants 10 --warm-up 20 --duration 20`.

At peak on one table, Almanac took **22,700 and 29,300** edits/s from 512 clients, and **50,100** from 2,048, each over 4 s. PostgreSQL, just after
each, took 45,600 and 43,500 durable, unreplicated upserts from 512 clients, and 46,900 from 64.

```sh
ROWS=2000000 CLIENTS=512 bench/peers/compare edits
bin/almanac bench edits --rows 2M --tables 1 --hot --peak 2048 --keys 0 --probes 100
```

[More committers](runs-on-many-machines.md#adding-nodes) take more, on many tables.

### The history's bytes

One run of [`bench/history`](../bench/README.md#the-historys-bytes), with one edit in each commit:

| Edits | Bytes on a store node |
|---|---|
| 1,500 puts of 60 KB | 2.63 for each byte, of which 1 is the table |
| 8,000 puts of 4 KB | 3.33 for each byte, of which 1 is the table |
| A patch of one small cell, in a file's row of 60 KB | 953 |
| The same, in such a row that was put | **61,122** |

Each commit takes about 900 bytes beside its rows, so narrow edits that come one at a time take far more than three times their size.

## Lookups beside Valkey

The client of `bench/peers/compare lookups` drives both sides over loopback, on 30M rows. Figures are thousands of keys for each second of the
server process's CPU time, from one short run. Almanac checks a checksum on each lookup.

| | Almanac | Valkey 9.1 | Ratio | Target |
|---|---|---|---|---|
| Unpipelined | 80 | 79 | 1.01 | Level |
| Pipelined, 128 deep | 1,400 | 1,060 | **1.3** | 2 |
| Batches of 100 | 1,340 | 1,050 | **1.3** | 3 |
| `MGET` of 100 | 1,410 | 1,050 | 1.3 | |

Unpipelined, four fifths of the time is the kernel's, which both sides pay. In batches, the kernel and the cache misses alone take what the
target allows. [The journal](lookup-cost.md) has the budget.

*0.1.0.* Over HTTP (`bench lookups --styles http,http_batch --duration 4 --setting event_loops=1`), a core answers 39,000 single keys a
second (35,000 to 41,000), or 1.15 million in batches of 100 (0.98 to 1.32).

[The journal](copy-store.md) sets the copy's store beside RocksDB, without the network.

## Failures

*0.1.0.* The longest that any edit waited, from due to acknowledged, while one node was away for 4 s and while it came back. The cluster had 3
stores, 2 committers and 2 builders, under the load. Each number is one fault.

```sh
bin/almanac bench failover --outage 4 --warm-up 20 --sample 10k --faults kill --settle 8
bin/almanac bench failover --outage 4 --warm-up 20 --sample 10k --faults freeze --kill
bin/almanac bench failover --outage 4 --warm-up 20 --sample 10k --victims commit,leader,commit --settle 10
```

| Node | Killed, s | Frozen, s | Ready after a kill, s |
|---|---|---|---|
| Pointer leader | 0.92 | 0.96, 1.40 | 5.2 |
| Pointer follower | 0.04 | 0.05 | 4.5 |
| Store | 0.06 | 0.07 | 3.3 |
| Commit | 0.29 | 0.81, 0.95, 1.04 | 2.8 |
| Build | 0.05 | 0.05 | 3.0 |
| Serve | 0.05 | 0.04 | 7.9 |

In one run of `bench restart` with 100,000 tables, an emptied serving node was ready in 5.7 s, and the whole cluster
in 11.1 s after a cold start. Making those tables, by 100,000 uploads, took 31 s.

### Lookups while a serving node fails

`bench failover --library --victims serve --rows 2M --tables 3k --tenants 500 --other-rows 1M --warm-up 20 --settle 17 --outage 4`:
600,000 keys/s through the Java client and 4,000 edits/s. One of three serving nodes is killed and restarted,
then frozen and thawed. Each figure covers a whole run of 50 to 60 s, and is the worse of the hot table and the rest.

| | Target | Three runs |
|---|---|---|
| Failed or wrong lookups | 0 | 0, 0, 0 |
| p99.9, ms | 50 | 17, 15, 18 |
| Maximum, ms | | 34, 30, 41 |
| p99 of the worst 10 s, ms | | 12.6, 9.4, 9.2 |

## Memory

*0.1.0.* The heap that an idle table costs, from the live heap of a restarted cluster with 100,000 one-row tables of 30,000 tenants, less
that of an empty one (`jcmd GC.class_histogram`):

| `store`, `commit` | `build`, which cleans | `pointer` | `serve`, with the copy |
|---|---|---|---|
| 670 bytes | 1,170 | 1,430 | 2,470 |

A committer keeps about 4 KB more for a table that was written lately, within a bounded cache. A serving node keeps about 400 bytes
for each small file of a table's edits.

## The soak

```sh
taskset -c 0-15 bin/almanac bench soak --duration 3600 --warm-up 180 --pause 60 --retention 120
```

*0.1.0.* An hour of the load, on 16 cores, with 58 replaces of 10M rows. Other work filled the machine's other 16 cores, except in
the first and the last five minutes. 2.3 billion answers were checked, and no request failed.

| Median window's p99 on the replaced table, ms | First five minutes | Last five |
|---|---|---|
| Lookup | 5.1 | 4.7 |
| Edit acknowledged | 32 | 24 |
| Edit visible | 40 | 29 |

Each cell below is the mean of the second quarter and of the last, summed over a role's nodes.

| Role | Heap, MB | Other memory, MB | Disk, MB | Files |
|---|---|---|---|---|
| `store` | 231 to 233 | 484 to 520 | 4,222 to 4,263 | 225 to 223 |
| `pointer` | 964 to 1,000 | 1,199 to 1,219 | 205 to 206 | 40 to 40 |
| `commit` | 758 to 792 | 576 to 602 | | |
| `build` | 429 to 426 | 776 to 832 | | |
| `serve` | 2,402 to 2,630 | **1,424 to 1,584** | 1,309 to 1,332 | 135 to 135 |

Serving nodes grow because the hour adds 14 million edits to tables that are never replaced. On so few cores the guards did not hold:
lookups **missed** theirs in 285 of the 360 windows, and edits to the replaced table in 14. The spike at half an hour is a heap
inspection of one serving node.

![The soak](soak.svg)
