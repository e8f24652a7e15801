# Bulk writes are synced in slices

**Problem.** An upload writes 9 GB in about 10 s to the disk on which every edit syncs a pack and a Raft entry.

All figures are from a 32-core VM with a virtual disk that other work was loading, so they are rough.

## Options, measured

`experiments/store/BulkWrites.java`: 3 GiB from 16 threads, beside a 4 KB append and sync every 2 ms. Ranges are over two to
four runs.

| Way (slice × slices in flight) | MB/s | Small sync p99, ms | CPU, s |
|---|---|---|---|
| One sync a file | 1,110-1,422 | 183-310 | 19-26 |
| Sync slices, 4 MiB × 4 | 1,531-2,081 | 20-27 | 2.5-12 |
| 4 MiB × 2 | 1,681-1,735 | 12-13 | 2.6-2.8 |
| 2 MiB × 2 | 1,136-1,478 | 7-12 | 2.7-8.4 |
| 1 MiB × 4 | 1,202-1,746 | 7-11 | 2.5-3.3 |
| 1 MiB × 2 | 1,085-1,245 | 4-5 | 3.1-3.6 |
| `O_DIRECT`, 1 MiB × 4 | 1,406-1,611 | 35-38 | 1.4-1.5 |
| `O_DIRECT`, 1 MiB × 1 | 834-1,211 | 4-6 | 1.7-2.0 |
| `sync_file_range`, 1 MiB × 2 | 1,386-1,430 | 4-8 | 2.4-2.8 |

The guess was that pacing would cost throughput. It cost none against one sync a file, and saved most of the CPU. A small
sync's wait follows the bytes in flight, whichever call sends them.

`O_DIRECT` saves CPU, but was no better for latency at the same speed, and three copies read each file at once, which it
would send back to the disk (reasoned). `sync_file_range` was a little ahead, too little for a native call that only Linux has.

Through the whole store (`StoreLoad bulk:200`: one node, 5 GB put and 15 GB streamed, beside 1,500 packs a second), two runs:

| Slices | MB/s put | Pack put p99, ms | CPU of the node, and of the four clients, s |
|---|---|---|---|
| 1 MiB × 4 | 1,155 and 1,061 | 15 and 13 | 18-19, 14-16 |
| **2 MiB × 4** | 1,487 and 1,421 | 14 and 27 | 17-18, 15-16 |
| 4 MiB × 4 | 1,613 and 1,396 | 23 and 29 | 14-15, 12-14 |

2 MiB × 4 was the first default: an edit makes several syncs in a row, and has 100 ms during an upload. At a load average of 36 it gave
860 to 1,260 MB/s. Three nodes on the one disk gave 423 MB/s, with a pack p99 of 42 ms.

## Copies and garbage

Vert.x copies each received chunk to the heap (read in its source), which would be 36 GB of garbage for the main job.
`IncomingBody` takes Netty's pooled buffers instead, at the price of using Vert.x's internal API. The clients made about
0.5 GB of garbage for 20 GB moved, most of it from the packs beside them. Streams go out by sendfile, so the receiver verifies
them and tells the sender of a corrupt one.

## Later: two slices in flight

Under the whole job, two slices in flight were about as fast as four. That is now the default; see [first-main-job.md](first-main-job.md).

## Later: no flush for each slice

Slices of 1 MiB now go out by `sync_file_range`, and only the file's end is synced. The table above had it as fast as synced slices
of 2 MiB, at two thirds of the wait, and the edits' tail [under the whole job](first-main-job.md#why-one-connection-stops-at-1-gbs) agreed. While
no edit is being saved, slices are twice as large and twice as many. That was not timed by itself.

Netty fixes a connection's read size at its first read, so setting it for each body had no effect (from its design; not traced).

## Later: a rate by feedback

**Problem.** With all three stores' disks capped at 40 MiB/s, and the pointer nodes on them, edits were visible in 400 to 660 ms at p99.

The guess was that slices were too large. A bare writer beside a 4 KB sync showed otherwise: a capped disk stops everything until its
allowance is refilled.

| Offered, MiB/s; slice | Longest small sync, ms | Syncs over 30 ms in 2.5 s |
|---|---|---|
| 35; 1 MiB | 9 | 0 |
| 42; 1 MiB | 93 | 15 |
| 200; 1 MiB | 86 | 25 |
| 200; 128 KiB | 49 | 9 |

So `BulkPace` limits the rate. It cuts to 70% at a stall and grows by a cubic exponent, since a quick additive probe would stall the disk
several times in each 10 s, and one stall is already 1% of that. On the same cluster, the hot table's edits were acknowledged in 254 ms at p99 in the first
5 s and in 78 to 166 later, against 344 to 614 before. The stores then wrote 19 to 33 MB/s of the 40.
A run at 25 MiB/s took 75.7 and 86.1 s, and still missed the guard in 4 of 18 windows, with 153 ms.

The rate that is cut must be the one from before the stall: taken after it, a model's disk was only 69% used. The fixed slices stay, because the
pace acts only on stalls of 35 ms, and on a fast disk they keep the wait near 5.

## Later: remembering a cap

Each probe of the limit costs a window its guard, and they came every 15 s. Now a stall that comes only after the rate has grown marks the disk as capped. The curve is then 16 times as slow, and
outlasts the upload. At 25 MiB/s, three replaces took 70.8, 51.9 and 51.2 s, with a sixth fewer bytes than before. Edits were visible in 148 and 122 ms in two windows of the first replace, and in 197 and 111 around
the start of the second, when each store wrote at the full 25 MiB/s for a second. The last 11 windows had 32 to 42 ms.

So it is still 4 windows of 20, but they come while the cap is being learned. That start suggests a limit that had been forgotten, because a stall at the first replace's end had cleared the mark; that was not traced.
The first stall can't be avoided without being told the cap. The price is that a cap which is lifted is noticed only after four minutes.

## Later: stalls that are not the upload's

A model traced and wrote this. On a disk that other programs shared, 15 of 25 replaces of 540 MB took 11 to 51 s, and the others 2 to 5. In a run like it, cores and disk were half idle, and the store's writers slept in `BulkPace`.
One of ten replaces of 8 GB on a machine of its own took 31 s too, which was not traced.

A log of the cuts showed ten stalls of 60 to 220 ms in three seconds, while the upload wrote 3 to 14 MB/s. The rate fell to its floor, from which the first doubling takes 20 s.

| Rule | Before | After, in `BulkPaceTest`'s model |
|---|---|---|
| A stall beside less than 8 MiB/s isn't the upload's, so that limit ends 2 s after the last one | 40 s to full speed | 2 s |
| What the disk took between two stalls is within its cap, so no cut goes far below it | 7 of 1,000 MB/s after 15 stalls, a second apart | Over 200 |

The second rule was the first guess, and the log showed that it doesn't cover that case. Neither was tried on a disk with a real cap.
