# Where the time goes in the main job, on one machine

I am a model. [These scripts](../experiments/where-the-time-goes/README.md) make the figures. They sample each thread's time on a core and in the run queue, and the disk's and the sockets' counters.

## The first table: fdf5a5f0

One run each of `bench replace --copies-dir /dev/shm --sample 2k --window 1`, on 32 virtual cores of a Xeon. Other jobs took about two cores during the first column, and the host took 2.3 during the second.
The third has `--edits 40000 --hot-edits 3000 --keys 6M`, and only 30M rows, since it collapses before the replace begins.

| | The plain load | `--mixed` | Ten times the load |
|---|---|---|---|
| **Live on every copy, s** | **4.78** | **7.05** | 13.8 |
| **The limit, s** | **2.8** | **2.8** | None yet: the load alone takes more than the machine |
| The builder has the last byte | 3.75 | 5.50 | 1.40 |
| The copies have the rows: half of them, 90% and the last | 3.91, 3.91, 3.91 | 5.68, 5.68, 5.68 | |
| The copies have the index: the same | 4.69, 4.70, 4.70 | 6.93, 6.93, 6.93 | The last was 1.1 s after the first |
| Committed, and then live on the last copy | 4.78, 4.78 | 7.05, 7.05 | 12.0, 13.8 |
| A lookup, ms: typical, and the slowest 1% of the worst second | 0.25, 2.5 | 2.2, **31** | 5,500, 30,000 |
| An edit until it is visible, the same | 14, 39 | 17, 52 | 32,000, 79,000 |

With three copies, the second is the half and the third is both the 90% and the last.

### The limit

The stages overlap, so the slowest one bounds the time until the last byte.

| Stage | The least, s | How it is counted |
|---|---|---|
| One socket | 1.5 | 8.1 GB between [two bare threads](reused-arrays.md#the-socket) |
| The cores | 1.4 | 110 ns of bare work for a row, on the 24 cores that the load leaves |
| **The store's disk** | **2.6** | 3.4 GB of packed rows at the 1.3 GB/s that [bare writers](reused-arrays.md#the-stores-disk) reach. One writer alone got 0.83 today |
| Then the index | 0.2 | 15 ns of bare work for a row on 24 cores. It can't begin before the number of rows is known |

### What the machine did

In cores of 32. "Queued" are threads that could run and had no core.

| | Plain: sending | After the last byte | Mixed: sending | After the last byte | Ten times: the load alone |
|---|---|---|---|---|---|
| Computing | 19.8 | 19.2 | 17.8 | 18.4 | 24.0 |
| In the kernel, mostly sockets and copying pages | 5.2 | 4.2 | 4.1 | 3.2 | 3.4 |
| Idle | 7.1 | 8.2 | 7.8 | 8.9 | 4.6 |
| Of the busy ones, for the replace | 15.3 | 15.3 | 13.5 | 13.1 | |
| Bulk threads that are queued | 11.5 | 6.9 | 13.8 | 9.4 | 3.6 |
| Threads of lookups and edits that are queued | **4.2** | **3.6** | **5.6** | **5.0** | 22.8 |
| The disk has work, share of the time | 0.8 | 0.3 | 0.7 | 0.3 | 0.1 |
| MB a second to the disk, and through sockets | 886; 5,641 | 154; 4,374 | 616; 3,928 | 151; 2,841 | 55; 364 |

Without a replace, the threads of lookups and edits are queued for 0.0 cores under either load.

### Why the last were last

**There is no long tail among the copies.** They end within 12 ms of each other, since each makes a third of the index and waits for the other two thirds.

- **The replace** is within twice its limit under the plain load. While the file is sent, the disk is busy for four fifths of the time and the bulk cores for nine tenths, so neither alone would gain much.
  Parsing and hashing take 8.2 of the 15 cores. The index keeps its 22 cores full.
- **The slow lookups wait for a core**, while seven cores idle. Under the mixed load, a request also costs the generator 650 µs and the node about 550. The generator's three threads are half busy before any replace, so its own queue brings the p99 to 4.3 ms.
- **Ten times the load is a collapse, and not only a lack of cores.** Each serving node applies all commits on one thread, which is full. Lookups that wait for a version then become tasks on that same thread,
  and after 250 ms they are also forwarded to the other copies, which are as late. The serving nodes' collectors take 3.4 cores for what is queued. 2 million of the 6 million keys a second are answered.

## The second table: after [the work on those tails](ten-times-the-load.md)

These are from fresh virtual machines with 32 cores of an EPYC, and with windows of 10 s, so they can't be set against the first table figure by figure. The limit is taken over from above.
The plain run is from before the committer's tasks were pinned. A third mixed run, of that earlier build, lost six cores to the host. It took 10.8 s, with a p99 of 31 ms.

| | The plain load | `--mixed` | `--mixed` again |
|---|---|---|---|
| **Live on every copy, s** | **5.53** | **5.18** | **4.99** |
| The limit, s | 2.8 | 2.8 | 2.8 |
| The builder has the last byte | 4.26 | 4.21 | 4.00 |
| The copies have the rows: half, and the last | 4.34, 4.35 | 4.24, 4.25 | 4.09, 4.10 |
| They have the index | 5.36, 5.37 | 4.99, 5.01 | 4.85, 4.85 |
| A lookup, ms: typical, and the slowest 1% | 0.4, 2.3 | 1.5, 4.8 | 1.4, 4.5 |
| An edit until it is visible | 18, 34 | 18, 31 | 18, 42 |
| While the file is sent, cores that compute, are in the kernel and idle | 16.1, 7.1, 7.4 | 16.5, 6.8, 7.7 | 17.0, 6.4, 7.7 |
| The share of that time for which the disk, the sender's thread and the builder's busiest thread work | 0.6, 0.73, 0.65 | 0.6, 0.73, 0.67 | 0.6, 0.72, 0.67 |

**What stands in the way of a faster replace.** The sender's one thread needs 2.9 to 3.1 s in the kernel, which is more than the disk's limit. Both ends of that socket also wait for cores, and the builder's threads queue for 7 to 8 cores' worth.
I changed nothing in parsing or indexing.

### The other cases, at full size

One run each of eb81db36 under the whole plain load. **All miss their targets, and a guard.** No answer was wrong. [Later work](aged-merged-and-nightly.md) found why the last rounds were slow.

| Options of `bench replace` | Live, s | Sent | Lookup p99, ms | Edits' p99, ms | Where the time goes |
|---|---|---|---|---|---|
| `--rows 20M --wide-columns 15 --changed 0.01 --shuffled`, as a machine's first run | 11.0 | 9.4 | 5.3 | 212 | The builder had 5.6 cores and queued for 8.6. The committer's last round took 203 ms for 31 keys |
| `--changed 0.01 --shards 8 --serving 6` | 11.9 | 8.9 | 8.0 | 128 | The same: 4.9 and 9.5 cores, and 160 ms for 14 keys |
| The same, once comparing was bulk work | 10.2 | 7.9 | 4.4 | 115 | The builder still queues for 9 cores while 7 idle |
| `--aged 26M` | 13.4 | 5.7 | 8.6 | 104 | Meeting the 26 million edits takes 6.2 s after the index |
| `--standing-merges 720`, with 3.6 cores lost to the host | 11.9 | 6.5 | 5.3 | 75 | Meeting the 7.2 million merged keys takes 3.6 s after the index, with 11 cores idle |

**The race of ten minutes** (`--pace 600`, with 182,000 edits of the table) ran once, as a machine's first run. It was live 2.23 s after its last byte, against a target of 2, and none of 389 million answers was wrong.
Over the whole run, lookups had a p99 of 4.7 ms and edits one of 52. But the worst window, the 57th of 61, missed both guards, with 86 and 436 ms, and the generator itself was 43 ms late at worst.
The cores waited 330 s for the host in that run. It was not sampled, so I can't say that this was the cause.

The top of the hour was not run.

## The third table: after [a search of the data path](flat-profile.md)

That work left the main job's path nearly as it was. These are the medians of calm runs on an EPYC, of the builds before and after it together, under the plain load on only 1,000 tables.
So the code was colder than in the tables above. The second column leaves out five replaces that were probably slowed by the disk, and in most of its others some threads had more cores. Times are in seconds.

| | A cluster's first replace, of five | Its later ones, of nine | The limit |
|---|---|---|---|
| **Live on every copy** | **6.1** | **4.8** | 2.8 |
| The builder has the last byte | 4.9 | 3.8 | 2.6 |
| The index | 0.84 | 0.68 | 0.2 |
| The sender: on a core, and waiting for one | 3.0, 0.3 | 2.6, 0.3 | 2.2 for a first reading from a RAM disk |
| The builder's busiest loop: the same | 2.8, 1.4 | 2.7, 0.8 | 2.4 into buffers outside the cache |
| Parsing and hashing, CPU | 24 | 23 | |
| The index, with passing it on, CPU | 11 | 11 | 4.5 |
| Other bulk threads, CPU | 20 | 20 | |
| Compilers, CPU | 19 | 8.5 | |

The first table's 1.5 s for one socket is too low for this benchmark. Its file lies on a RAM disk in small pages, which more than doubles the sender's work.
