# Deleting objects safely

**Problem.** Iceberg removes orphans by age, and loses rows when a writer was only slow. Here a writer may be paused for any
length of time, and quiet tables would pin tens of millions of packs a day.

## Fencing writers (reasoned)

| Option | |
|---|---|
| A grace time | No time is long enough for a paused process |
| A watermark for each writer, raised by the cleaner | Safe, but swaps can only compare generations, so each raise fails a healthy writer's swaps in flight |
| Register every object | A second Raft round on every edit |
| **A claim for each 30 s or 32 MiB of a writer's packs** | Chosen. A healthy writer closes its own once it has drained, and the next is opened beforehand |

A claim is the watermark with the ranges made explicit. It turned out to be the unit of folding as well, and an upload's
record and an export's pin are the same thing under other names.

Packs of a claim are named by their position in its byte stream, so the folded segment needs no index and no swap.

## Knowing what history needs (reasoned)

Marking through a day of snapshots would mean 350 million reads. The cleaner marks only *current* snapshots. What they don't
name can be needed only by older ones, so it is deleted once the history has passed that revision. That holds only if nothing
comes back to life, which is why a restore copies its version's runs, and shares only data files, which bases list by name.

Expiry is by revision, and a revision's age is the monotonic time that cleaners saw pass. With wall clocks, one jump forward
would have expired every idempotency key.

## What the first soak showed

At the full load with 120 s of retention, on a busy machine, the store grew from 1.7 GB at 90 s to 4.7 GB at 990 s and didn't
level. Quiet tables were relocated in order of name, eight at a time, for part of each round. 100,000 tables every 120 s was
more than that could do, so the first names came due again before the last were reached, and those pinned the oldest segments
for ever. Relocation now takes the tables that pin the oldest claim first: falling behind costs disk in
proportion, and nothing starves. It went 32 at a time for a while, which doubled the commits in bursts, and is back at eight.

In the same run the builder's resident memory rose to 16.6 GB for replaces of 270 MB. G1 doesn't look at its old generation
until 45% of the heap is taken, and the heap was 32 GB. It now starts at 10%.
