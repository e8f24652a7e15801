# Small objects share log files

**Problem.** Every edit waits for a pack to be durable: up to 1,500 puts a second, deleted by the thousand a minute later.
An earlier measurement showed file creation on ext4 slowing from 0.7 ms to as much as 27 ms after mass deletes.

All figures are from a 32-core VM that other work was loading (load average 15 to 35), so they are rough.

## Options, measured

`experiments/store/SmallWrites.java`: 18,000 objects of 8 KB at 1,500 a second, timed from when each was due, with 6,000
deleted every 4 s. Two runs each; the times are for the part after the first deletes.

| Layout | p50, ms | p99, ms | CPU, s |
|---|---|---|---|
| A file each, 32 threads | 4,210 and 349 | 6,169 and 779 | 53 and 58 |
| Recycled files, renamed and overwritten | 2.0 and 1.0 | 14.0 and 7.3 | 13.5 and 11.6 |
| Shared log, one sync a group | 1.0 and 1.9 | 7.9 and 9.4 | 4.7 and 4.7 |
| The same, into blocks zeroed beforehand | 0.8 and 0.5 | 12.9 and 13.0 | 4.0 and 3.7 |

A file each could not keep up. Each of its runs followed the deletion of the previous run's files, so it was slow from its
first second; on a quiet disk it would start better. Recycling keeps up at nearly three times the log's CPU, and pays
creation's price whenever the pool must grow. The log won. The p99 of the last three rows is mostly others' noise.

Zeroing ahead mattered more beside bulk writes, where each trip to the disk queues: a small sync's p50 was 1.8 ms against
3.3 and 3.6 (one run against two). The log now zeroes up to 1 MiB ahead. The price is that those blocks are written twice.

## What a log costs, reasoned

- **Deletes** set a byte in the record. Tombstone records would need space on a full disk, and would have to outlive the
  files that they refer to.
- **A torn tail must be told from rot.** Keeping a torn record as "corrupt" would leave a listed pack that nobody can read,
  and folding would stall on it. Each record notes where its group starts, so only the last group is in doubt.
- **Scanning past damage** could take a user's row for a record. Record checksums are salted by file and position.

## Gets

The first guess was that reads from the page cache were cheap enough. With one node and 120,000 gets a second
(`StoreLoad packs:80`, 8 s), they fell behind: p50 913 ms, 10.8 s of CPU on the node. After one change that added 32 MiB of
recent packs in memory, a reused read buffer and presized answers, p50 was 1.1 ms and CPU 6.9 s. The parts were not measured
apart.

The first deadline ran from the call, and 500,000 gets at once lost 5,000 to 200,000 to it while the queue was moving well.
It now runs from when a get is first sent, and the burst takes 3 to 5 s from one client (4 to 7 s of CPU) with no failures.

With three nodes, 1,500 puts and 12,000 gets a second, warm: put p50 1.0 to 1.8 ms, and p99 3 to 9 ms in most runs but 81 ms in
one; 5.4 to 7.6 s of CPU a node in 8 s. In a cold JVM's first 8 s, p99 was 0.7 to 2 s. Puts are not coalesced and have 32
connections a node, so one client at that rate collapses when a round trip passes 21 ms. That happened, with timeouts, at a
load average above 70. A committer has far fewer puts in flight, so this was left.
