# The storm: one swap for a small upload, and heaps that are touched first

**Problem.** On separate machines, 10,000 small uploads delayed other tenants' edits by 300 to 930 ms, against a guard of 100.
And the throttle that had cured this on one machine made 100,000 tables take 83 to 101 s instead of 52.

## What a small upload cost

A profile of 1,070 uploads a second, on a shared machine, had no hot spot. In CPU time each took 2.1 ms of the pointer nodes, 1.7 of
three serving nodes, 1.4 of the builder, 0.85 of the committer and 0.55 of the store, of which parsing and sorting were 0.2. The rest was
messages: a barrier, two calls to the committer, two packs, two swaps, two fetches on each copy, and a wait for the mirror.

The opening exists to fix the base before a slow file is read, and to guard the upload's objects. A file that has arrived whole and
travels in the pack needs neither. So the builder builds it first and sends it with the opening. The committer commits it if it can,
and **otherwise opens the upload as usual**. A separate operation that could decline was the first design. It would have left a late
twin in the air, where this one meets the outcome that the opening saved. Every refusal is still made in one place, the long way.

The committer now also reads the table's default for `overwrite_edits`, within the swap. The barrier stays, since a quota must count
the upload before, but uploads share it.

The old throttle gave up a turn after 20 ms. Wherever a write takes longer, that is a fixed rate with no back-pressure: 16 writes in
20 ms, two an upload, and two builders make 800 uploads a second, which is what every run had shown. It is now a window of bytes for each
committer, given up after 250 ms, with tenants in turn.

## The wrong guess

We expected that to bring the tails within the guard. It didn't, and neither did a quarter of the window. Sixteen virtual machines
of 4 cores: 3 with a pointer and a store node, 2 committers, 2 builders, 5 serving nodes, and 4 that sent 4,000 edits and 600,000 keys a
second and the storm. Figures are the worst 10 s window of the worst sender, while the storm's tables were made and then replaced.

| Code | Window, KiB | Heap | Storm, s | Edit visible p99, ms | Edit acknowledged p99, ms |
|---|---|---|---|---|---|
| Old | | Grows | 11.7 | 1,237 and 297 | 1,204 and 299 |
| One swap | 512 | Grows | 8.3 | 758 and 383 | 651 and 389 |
| One swap | 128 | Grows | 15.5 | 684 and 436 | 520 and 700 |
| One swap | 256 | Touched | 12.3 | 69 and 71 | 56 and 60 |
| Old | | Touched | 12.9 | 89 and 103 | 76 and 85 |
| One swap, three runs | 512 | Touched | 7.3, 7.6, 8.1 | 94, 106, 114 and 134, 91, 128 | 65, 85, 71 and 479, 66, 504 |
| **One swap** | **256** | **Touched** | 8.0 | 70 and 61 | 43 and 38 |

The last two lines also have that hour's changes to the edit path. In the last a write counts 4 KiB beside its file, and 8 in the others.
Only the last followed 400 edits a second from each sender to the copies. The others followed 100, and seem to have missed some stalls.

A thread that timed an empty task on every node showed stalls of 100 to 500 ms, on pointer and store nodes too, whose tasks do next to
nothing. A sleeping thread beside it woke on time, and the collector logged no stall. The first touch of 32 MB took 20 to 30 ms on these
machines if the memory had been used before, and **120 to 170 ms** if not. So we take it that the thread which makes ZGC grow the heap pays
for the new pages, and a storm is when heaps grow. That was not traced, but with `-Xms2g -XX:+AlwaysPreTouch` the stalls were gone.

Nodes now start so in a cluster of several hosts. It is most of the gain in the tails; the single swap is the gain in speed. A
committer's heap reached 1.9 GB in the last run, so a larger storm may pass the 2 GB. That may be the stall of 500 ms in two runs with the wider window.

## The window's price

One builder and one committer have eight tables of 1,000 rows in flight, so where a commit is slow, a storm is slow: about 160 a second
at 50 ms, as with a distant S3 (reasoned). On eight cores of a machine under a load of 65 to 76, one run each, making 15,000 such tables took 56 s
against the old code's 41, and replacing them 25 s against 30. The nodes' CPU time for the replacing was 146 s against 173. We had hoped for half, but
what a pack costs is now shared by fewer uploads (reasoned). On the idle machine, the benchmark's 20,000 mostly tiny tables and its large one took 27 to 29 s
against 42 to 46. A window that follows the edits' latency would serve both cases, and was not tried.

## Beside a large upload

On the same machines, two clients sent 4,000 small uploads one after the other, while a table of 60M rows took 41 s. The median was
36 ms and the longest 198. The p99 of each 5 s was 52 to 132 ms during the large one, and 48 to 135 before and after.
