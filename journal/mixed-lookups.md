# Lookups that mix thousands of tables

Written by a model. All times are the server process's processor time for a key, on six cores of a 32-core Xeon virtual machine at 2.5 GHz that seven others kept at a load of 20 to 200.
One turn often differed from the next by 30%, so trust only ratios within a run. It has no hardware counters.

**Problem.** A batch of log events names a key or two of each of many tables. Such a key cost 2.8 µs in `bench mixed` and 4.3 to 5.1 in an earlier experiment, against Valkey's 0.5 to 0.8.
That experiment found about 50 objects and 1.5 KB of garbage for each key, with no overlap of their cache misses, and its small patches stopped at 2 µs.

**The targets are missed.** They were 1.5 times Valkey's keys for each core by `MGET`, and twice by a batch command. [The figures](#figures) are at the end, and [a later page](lookups-floor.md) has what stands in the way.

## What was built

[The engine's notes](../engine/README.md#a-lookups-pass) say what each piece is. The choices were these.

| Question | Choice | Why |
|---|---|---|
| When is a head made? | At each publication, as one object | Made at the first lookup, it would spare idle tables its bytes, but needs a way for event loops to write the directory, and a second way to count. Sharing columns and dropping two objects of each small file paid for it instead |
| One image of all a table's edits, as in the experiment? | No: a filter word for each small layer, and their union in the head | An image must be rebuilt at each commit, holds the edits twice and needs checks of its own. The words come from the files' filters, so no key is hashed |
| And for many edits? | One filter that only grows, shared by a table's views | A commit adds only its own keys. A merged run is read again. Its version would tell that its keys are old, but a restore or a rebase can bring old runs back, and a wrong guess would hide an edit |
| Where are the counts? | Four stripes of cells, written with an atomic add, and collected each second | Plain adds would save about 10 ns, but then no two loops could share a stripe |
| One version for a table within a command? | Kept | Each head has its number among all that were published, so only one that is newer than the pass's start is compared with the others. A table of the queries by copy, tried first, took 20 ns a key |
| More heap for small files? | No: spilled ones are read by address | The shares of the heap stay as they are. A segment and its scope were two more misses for each read |
| What does `BATCH` do with a table that must wait? | It says "later", and the client sends a `LOOKUP` | The node keeps nothing for a batch, and nothing in it can hold up the rest. It costs such a table a second round trip |
| How does it avoid sending columns again? | The client sends a digest for each table | No state for a connection. It is from SHA-256, because a client may share columns among tenants by it |

A pass charges a query when it admits it. If it must then leave the query, that is marked as paid, so the task doesn't charge again. Giving the charge back would have starved a tenant with a low rate:
the pass puts it in debt, and the task is then refused, at every try. Only `BATCH` gives it back, to the same loop's account, from which the client's `LOOKUP` takes it.

## The roofline

`experiments/mixed-lookups/Misses.java`, in ns for a load:

| Array | One after another | Overlapped, in a loop that does nothing else | The same in huge pages |
|---|---|---|---|
| 1 MB | 9 | 2 | 2 |
| 8 MB | 135 | 4 | 3 |
| 128 MB | 161 | 14 | 8 |
| 512 MB | 184 | 16 | 9 |

So on this machine whatever leaves the 2 MB of a core's own cache costs as much as memory, and ZGC gets no huge pages. A key needs about 13 lines, and an edited one 20: 200 ns at best.
The socket takes 30 to 60. At 1.5 times a Valkey of 520 to 710 ns, that leaves 100 to 220 ns for parsing, two hashes, a checksum, a search and the JSON, which take about 400.

## Steps

`experiments/mixed-lookups/Rig.java` loads tables once, with a median of 40 rows and up to 8 edits each, and then sends batches of 256 keys over one connection. Each row below is another run, at another load.
The changes of a row were not timed apart, for lack of time and of a quiet machine.

| Build | Tables, uniform | `MGET`, ns | `BATCH` | Valkey | `MGET`'s speed against Valkey's |
|---|---|---|---|---|---|
| Heads, the directory, shapes, stripes and stages | 100,000 | 1,533 | 1,414 | 710 | 0.46 |
| The same | 3,000 of those | 1,384 | 1,186 | 641 | 0.46 |
| Loads in loops of their own, names in padded words, spilled files by address, plain JSON by words | 3,000 alone | 719 | 622 | 531 | 0.74 |
| No table of queries, joined loops | 3,000 alone | 724 | 575 | 566 | 0.78 |
| A word for each layer, and JSON straight into the reply | 100,000 | 1,835 | 1,537 | 927 | 0.51 |

The third row also moved to a node with fewer tables, so not all of its gain is the code's. In the profiles, loading bases fell from 23% to under 15%, and the last row's loads of bases and layers together take 15% where they had taken 26.
The last run shared its cores with tests, and by then usage was counted, which took a tenth of it.

## Wrong guesses

- **"Once the misses overlap, it is done."** The first version had every stage of the experiment, and took 1,400 to 1,500 ns, with 3,000 tables as with 100,000. Its loops that "only load" computed an address, chose between an array and a segment, and walked a table's layers, so few misses were under way at once.
- **"Fewer instructions will show."** Hoisting arrays, joining three loops and dropping the table of queries promised 150 ns, and measured nothing. The profile is flat: no method has over 6%.
- **"A file that isn't mapped is on the heap."** A spilled file that is held in memory is neither, and was at first read with no regard for the disk. `ScarceMemoryTest` caught that before it landed.

## Figures

None is from a quiet machine. Each is a median of three turns, with the worst in brackets. "Before" is commit f5d21b6d.

| ns a key | Before | Now | Valkey, in turn with "now" |
|---|---|---|---|
| `Rig`, 100,000 tables, uniform, `MGET` | 10,679 (14,165), beside a Valkey of 988 | 1,835 (1,877) | 927 |
| The same by `BATCH` | | 1,537 (1,566) | 927 |
| `Rig`, 100,000 tables, Zipf, `MGET` | | 1,299 (1,350) | 1,005 |
| The same by `BATCH` | | 1,310 (1,814) | 1,005 |
| `bench mixed --tables 3000`, `mget` † | 2,757, beside a Valkey of 512 | 885 (897) | 519 |
| The same, `client` † | 4,981 | 967 (1,055) | 519 |
| The same, `pipelined` † | | 1,148 (1,264) | 519 |
| The same, `http` † | | 5,490 (5,846) | 519 |

† Before the last row of the steps. Nothing was timed while edits arrived.

`MGET`s of 1,000 keys over 3,000 tables without edits took 0.94 times Valkey's time before that last step, and 1.04 times after it, at a higher load. So the two are level, and the step is not shown to help there.
In both runs the same rows in one table cost 600 to 820 ns, so mixing tables now adds little, and what is left is the work for any key.

`experiments/mixed-lookups/Large.java` has one table of 4 million rows twice, with and without 180,000 edits. The figures are medians of five turns, and are also from before the last step.

| ns a key | Before, no edits | Before, edits | Now, no edits | Now, edits |
|---|---|---|---|---|
| `LOOKUP`s of 100 keys | 407 (383 to 493) | 623 | 467 (373 to 564) | 442 |
| Pipelined ones of one key | 519 (448 to 573) | 736 | 461 (418 to 674) | 494 |

The one filter takes the cost of those edits from 42 to 53% down to within the noise. Whether a hot table without edits has changed can't be told from these runs.

Three more runs of those `MGET`s, on the same quiet machine as below, gave 0.96, 1.04 and 0.97 times Valkey's time.

**A hot table has become slower in batches.** Another model ran `bench lookups --rows 3M --warm-up 6 --duration 4` on a nearly quiet machine, once in each order, with f5d21b6d and e85f2f5a. These are thousands of keys for a core-second. [A later run](lookups-floor.md#the-hot-table) found only 2%.

| Style | Before | Now |
|---|---|---|
| Batches of 100 | 1,425 and 1,473 | 1,222 and 1,159 |
| Single keys | 92 and 88 | 91 and 82 |
| HTTP | 43 and 39 | 35 and 41 |

With 100,000 tables just loaded, the serving node's live heap went from 543 MB to 519, though each copy gained 200 bytes. Other changes of the same release count in that too.

## Not tried

- Tables of ranges, and those with row files, are still read through their views, with a new `RowSearch` each time. Within one pass a table's keys share that, but a single key pays all of it.
- `POST /v1/lookup` was not profiled, and costs six times what an `MGET` does.
- A missing table still has its name parsed and its error made for each query.
- Prefetch instructions, which Java lacks.
- Checking a bucket on the heap only once, or with CRC-32C. The check takes 35 ns, but each read must have one, and the stored format has komihash.
