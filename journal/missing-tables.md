# Missing tables

**Problem.** Most tenants lack any given table, and each lookup of one passed a Raft barrier. Replies keep their order, so it held up its whole pipeline.

**The design** is in `AbsentTables`. A name's first lookup passes a barrier, which it shares with all that wait. The node then keeps the name's hash, in
a table of fixed size, until the feed says that the table was made. Later lookups are answered on the event loop. While they come, a barrier a second keeps their label true.

| Option | Verdict |
|---|---|
| Always answer from the mirror | Simplest, but an upload followed by a plain lookup on another node would often get 404 |
| Keep the names in a cache with an expiry | The expiry is either a stale answer or a barrier. The feed already says when to forget |
| Let the client remember | Does nothing for stock clients, and a client hears of no creation |
| Take a node for cut off once its copies are stale | Pipelines would stand for 5 s. A second without a barrier or a word from the feed is enough, and only new names wait for it |

A lookup with a token always passes a barrier, since its token may be of the write that made the table.

To Redis's own commands a missing table is nil. An error inside an `MGET`'s array breaks stock clients, and an error for all of it would let one log event fail the rest.

**Figures.** `experiments/resp-lookups/beside.py FOLDER FILE missing`: 12 connections, 128 deep, one event loop, 30,000 missing names. Thousands of keys a second,
in consecutive spans of 2 s, one run on a quiet machine:

| | None missing | 5% missing | Then with the pointer nodes frozen |
|---|---|---|---|
| Before | 533 | 107, 131, 143 | 0, 1 |
| After | 1,517 | 145, 955, 1,263 | 1,377, 1,399 |

The first spans pay a task, a barrier and a call to a committer for each new name. After that a missing table cost about 2 µs, three times a row in a large table:
its name is seldom among those that the loop has parsed, and the error's text is made anew. That is 0.83 of the rate while names were still new,
and 0.91 after. The error has since been made cheaper, which has not been timed.

## After the directory

A model did this part. Once serving nodes mirrored only their share of the map, a missing name also had to be found in the `Directory`, and the rate fell to 0.7.
Its cost was cache misses, one after another: 7.7% of the profile in the directory and the set of hashes, and 4.6% in the loop's table of names.

| Change | Its share of the profile, before and after |
|---|---|
| The set of hashes decides alone (`AbsentNames`). So its hash is now PolymurHash under a random seed, whose chance of a collision is bounded for any names. It forgets whenever the directory would | 7.7%, then too small to be told from the lookup around it |
| A loop forgets a missing name, since parsing it again takes no misses | 4.6%, then 2.2% |
| Neighbouring keys are copied to their table's part together, and an error's text is searched for line breaks before any is replaced | 2.8%, then under 1% for the text |
| A pipeline's repeats are counted, and not made (`ReadList`) | 3% of a key without missing tables, in three comparisons |

`experiments/resp-lookups/Turns.java` with 10,000 names, on four cores of a busy Xeon; median ns a key of 9 turns, and of 15:

| | None missing | 5% missing | Of the rate |
|---|---|---|---|
| Before | 506, 628 | 651, 874 | 0.78, 0.72 |
| Now | 489, 609 | 566, 727 | **0.86, 0.84** |

The target of 0.9 allows a missing name 3.2 times a key's time, and it takes 4 to 5. What is left is spread thin: it ends a run of repeats, so two commands are parsed and checked in full, and it has its own part, rate and error.

In the same turns Valkey took 1.6 to 1.7 times as long at that depth, 1.4 times in batches of 100 (871 ns against 604), and as long singly. The code for batches is unchanged, so their 2.2 [on another day](steady-load.md#pipelined-lookups) shows how much the machine decides.
Host names took 908 ns against 724 in 0.2.0. Unpacking them is 17% of the loop's time, and copying and checking their blocks 10%, which is the price of half the memory.
Keeping each frame's row length beside its source gained nothing that two processes on one core could show, and was dropped.

## Each stage of a deep lookup

A model did this part too, on four cores of a busy Xeon with 10M rows (`experiments/resp-lookups/sides.sh`). Nothing was changed. In five turns a key took 470 ns at a depth of 128, 521 with 5% missing, and 751 in Valkey.
That is 0.90 of the rate, and 1.6 times Valkey's. In seven more, batches took 614 against 1,021, and single keys 7,210 against 7,140.

| ns of the 470, by the shares of a profile | Now | [The least](lookups-from-packed-rows.md#the-roofline) |
|---|---|---|
| Sockets: a reply has 95 bytes, and Valkey's 20 | 85 | 70 |
| Loading an index line and a block ahead | 100 | 104 |
| Copying and checking them | 55 | 20 |
| Hashing, finding the frame, unpacking | 105 | 30 |
| Parsing, gathering and replying | 100 | 30 |
| The collector and the node's other threads | 25 | 0 |

Twice Valkey is 375 ns, so the last three rows would have to shrink by two fifths. No method in them has 2% of the profile.
Keeping a frame's row length beside its source, and finding the frame without a branch (`flat-frames.patch`), took 542 ns against 540, and 7% more when both shared a core. It was dropped.
