# Lookups from packed rows, and what edits still cost

A model did this work, on four cores of a machine whose other cores were overloaded (a load average of 25 to 650). The same run varied by a third from minute to minute, so
only figures in one row may be compared, and **a difference under a tenth shows nothing**.

**Problem.** [Packed rows](blocks.md) had made a key in a batch a fifth dearer than in 0.2.0, and 1.4 to 1.9 times as dear for other shapes of row. The targets are Valkey's keys for each core singly,
twice that at a depth of 128, and three times in batches of 100.

## The roofline

`experiments/resp-lookups/Misses.java` copies 128 bytes from random places of a copy's mapped files, 128 places at a time.

| Before the copies | ns a place |
|---|---|
| Nothing is loaded ahead | 100 |
| A loop loads the first cache line of each, through its `MemorySegment` | 97 |
| Two such loops load both lines | 68 |
| **One loop loads both** | **52** |
| The same by raw address, with no checks | 36 |

A key has two such places, so raw addresses would save 30 ns. They would also turn a late read of an unmapped file into a crash, and were dropped.
With 70 to 90 ns in the kernel, 104 for those places, 20 for two CRCs and about 60 to parse, hash, unpack and reply, the least is about 260 ns, where Valkey took 670 on the calmest occasion.
**So three times Valkey is just beyond this roofline.** A `LOOKUP`'s reply also has 47 bytes a row where an `MGET`'s from Valkey has 20, and a single one's 95.

## What was changed

| Change | What it gained |
|---|---|
| Places are listed, and then loaded by one short loop (`Misses`) | The loads fell from 30% of a batch's profile to 18 or 19% |
| A reply of more than a slice was looked up, begun, thrown away and looked up again. Now the table's last reply tells its size first. Rows are written by one loop, with heads from a table | With the row above, 50 columns went from 6,900 ns under a profiler to 1,970 |
| Cells are unpacked straight into the answer, whose room follows the table's usual row | Not timed alone |
| JSON is copied and searched for escapes a word at a time | Not timed alone |
| A read that waits sends only the same table's later reads down the slow path, and not all of its connection's | While 30,000 missing names were new, 6,100 ns a key became 3,500 to 4,500. Both runs were still compiling |
| A forwarded lookup names the columns that its request has seen (`KnownColumns`) | 300 lookups with 300 KB of names took 709 ms of the simulation's clock, and now 17 |
| The key is compared after the cells are unpacked, and only a usual row's blocks are loaded ahead | 1 to 2% of `TableView.lookup`, in six pairs of processes that shared a core |

Four more ideas were each run once beside the product on one core, with `experiments/blocks/Stages.java` on 4M rows of digits. `TableView.lookup` took about 250 ns a key. Passes of 50 keys gained 2%, and copying blocks by words
in place of the library's call 1%. Escape analysis lost 5%, and asking the C library for huge pages 9%. All were dropped.

`experiments/resp-lookups/Turns.java` drives running servers with one client. These are medians in ns of CPU a key, with one event loop and 20M rows of digits, or 1M to 5M of the other shapes.
They are from before the last change above, and before JSON went on by words after an escape. A later run, after both, gave 1.07, 1.04, 1.27 and 1.00 times 0.2.0's time for the first four shapes, and 1.07 for text over HTTP.
So only wide rows are surely quicker than in 0.2.0.

| In turn: the whole process but for its compilers | 0.2.0 | Now | Valkey | Valkey / now | Target |
|---|---|---|---|---|---|
| Singly | 8,590 | 8,810 | 9,200 | 1.0 | 1 |
| 128 deep | 671 | 720 | 865 | **1.2** | 2 |
| Batches of 100 | 696 | 622 | 1,304 | **2.1** | 3 |
| `MGET` of 100 | 721 | 603 | 1,216 | **2.0** | 3 |

| Both at once on one core: the event loop alone | 0.2.0 | Now |
|---|---|---|
| Digits | 488 | 443 |
| UUID keys | 479 | 481 |
| Host names | 624 | **738** |
| Free text | 670 | 615 |
| 50 columns | 2,406 | 2,098 |
| Digits over HTTP | 804 | 756 |
| Free text over HTTP | 1,765 | 1,911 |

Valkey gains more than Almanac from a calm machine: early on, and before these changes, its batches took 670 ns and ours 450.
Host names are still slower than in 0.2.0. Unpacking their symbols and reading rows of uneven length are a fifth of their profile.

With 5% of deep lookups naming one of 10,000 missing tables, a key took 763 ns against 682. That is 0.89 of the rate, and the target is 0.9. A missing name costs about 2 µs, mostly in cache misses: those of the loop's
table of names, of the directory, and of `AbsentTables`. The directory holds about 20 names for each MB of a serving node's heap, and a name that it has dropped costs a call to another node.

**Wrong guesses.** That the copies' lookups had become slow through their unpacking alone: the loads ahead were twice as large a part, since a dozen checks between two of them kept few misses under way.
And short runs made every new build look worse than the release beside it, whose compilers had finished.

## What is left for lookups

- An index's partition has 0.7 to 1.4 MB, so none is mapped with huge pages, as 0.2.0's index was. [In C](lookup-cost.md) that was 20 ns a key.
- At a depth of 128, parsing, checking, labelling and counting each command is a fifth of the profile, in a dozen methods. A run of commands that differ only in their key could be taken as one.
- `HGET` and `HMGET` still unpack the whole row.

## Edits

Ten processes on four cores never finished compiling, so **the steady load's cores and the peak beside PostgreSQL were not measured**. The shares below are of such runs. Both profiles are flat.

| A serving node, at half the edits and a quarter of the keys | % | The committer, with 512 clients on one table | % |
|---|---|---|---|
| Running lookups and writing their replies | 24 | Writing replies, of which 12 in the kernel | 21 |
| Following edits: the feed, the gets and new views | 27 | Reading, checking and parsing requests | 20 |
| Reading sockets and waiting for them | 17 | The engine: drafts 11, early reads 5, admission 3 | 25 |
| The collector, on a heap of 1 GB | 13 | Calls to the store and the pointer service | 10 |

Requests are already parsed and answered on the sockets' threads. A lookup that waits for its edit was under 3% of a serving node. A node's own timers took 0.02 core, a third of it to save its identity 20 times a second.
The only change is that a connection with HTTP/1 no longer searches its pipeline for HTTP/2 at each read and flush, which was 1 to 2% of the committer.

Twice PostgreSQL needs 5 ms for an edit with 512 clients, and a save and a swap in series take 4 to 5.5 by themselves. No work on the committer's threads can reach that. It takes a cheaper log than Ratis, or packs
that are [carried in the swap](edit-cost.md#pacing-and-carrying).
