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
