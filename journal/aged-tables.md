# Making a table's past cheap

## The problem

A day of the hot table leaves 26M standing edits. Every upload met them all after its last byte, with some forty objects for each, wrote all their notes again,
and stored each kept row in its report. 2M edits added 1.3 to 2.1 s and 70 to 110 bytes an edit to every upload, also to an identical file.

## The roofline

An edit of a 27-byte row is about 33 bytes in its run. These times are estimates for one idle core, made before the work.

| Step | ns an edit | Bytes an edit | Can it be spared? |
|---|---|---|---|
| Walk the runs: check, hash, merge | 60 | 33 read | Not once for each upload, while the counts are exact |
| The previous and the new row: an index line and a row group each, the group at random | 2 × 150 | 2 × 190 read | The second, for a key that a difference lacks |
| The rule | 100 | | |
| A note | 80 | 25 to 35 written | Yes, where it is like most others |
| A row of the report | 150 | 45 to 70 written | Yes: two versions determine it |

So a full replace needs about 0.45 µs an edit, which is 12 CPU seconds for 26M, and should write almost nothing. A profile on a busy machine gave these shares:
lookups 43%, the rule 38%, the walk 9%.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The rule's speed | One rule that decides on spans of the stored bytes. Objects are made only for an entry that changes or is listed | A fast path beside the old rule: the same logic twice |
| Notes | Only changes are written, as a run on top, and merged in the background. The base *presumes* the usual states | Notes keyed by hash and version: half the bytes, but no longer exact |
| Which presumptions | An agreement for each upload, since nearly every put agrees on the row's presence. Clashes for each column in which a sample of 128 KiB has them in the majority | Also the count of uploads against a deletion: a purge takes deleted rows out of the file without meeting their edits |
| The report | The first 2 MiB are stored. Later pages meet the version before with the file again | None of it stored: the web page shows the first page at once, and would have a builder load the whole previous file for that |
| A difference | A rehearsal with the previous file during the arrival, and then a correction for the keys that differ | Carrying counts forward: a day's new edits would still be met after the last byte, and they are the 26M |
| Where the work is done | On the copies, four partitions each. The builder does what none does | On the builder, which fetched the edits during the arrival and asked the copies for rows. **Built first** (d672135c): see below |
| The last round | The committer sends the builder back if it would read over 4 MiB, up to the tenth round | Always doing it: edits waited 8 s |

Presumptions can't change a result. Each upload that alters them meets every entry, and writes a note wherever the truth differs. A property test draws them at random.

A rehearsal runs at an earlier time than the commit. The rule reports until when its results hold, and after that the rehearsal is thrown away. The agreement that
the upload begins is a presumption, so it gets its time at the commit.

## Figures

One run each, on 32 cores with copies on a RAM disk. A cell has one figure for each upload in a row. The host was busy during the first column's full replaces, and
other work landed between the columns. No change was timed by itself.

| Case | On the builder, 4f3a5178 | About half on the copies, f5d6343d |
|---|---|---|
| Full replace of 100M rows with 8.7M edits, under the load with 1,000 tables: the first round, s | 3.5, 2.4, 1.9 | 3.0, 2.1, 1.6 |
| The same: live, s | 13.3, 9.6, 7.0 | 11.9, 7.9, 6.7. Lookups' p99 was 7.7 ms, and edits were visible in 287 |
| The same without standing edits: live, s | Disturbed | 4.8, 4.6, 4.1, within the guards |
| 1% changed, no load: last byte to live, s | 1.63, 0.71 (100M rows, 8.7M edits) | 1.02, 0.60 (50M rows, 4.3M edits) |
| The same: a store wrote, MB | 95, 96 | 51, 54 |
| An identical file of 50M rows with 4.3M edits: last byte to live, s | 0.26, 0.11; 17 MB each | |
| 1M rows of 1 KB with 200,000 edits: the round, s | 1.56, 1.12 | 1.45, 0.76 |
| Paced over 30 s, with 106,000 racing edits: last byte to live, s | 1.21 | |

**A full replace misses its target:** it took 1.7 to 2.5 times as long, where 1.25 is wanted. In the second column the builder ran 32 partitions at once, and did itself
those for which no copy had a place, asking the copies for the rows. It now runs only as many as the copies take. That was not timed. The first replace follows
the set-up's edits at once, so their merges may run beside it; that was not traced.

## Wrong guesses

- That reading on bytes would be enough. On the builder a round kept only about five cores busy, to judge by its CPU time: each key and two rows crossed a socket and were
  coded by one thread, 76 bytes an edit. Between machines that alone would take about 8 s for 26M edits.
- That a later round needs every run that the earlier ones read. Under edits at full speed those grew to dozens of layers, which the copies had dropped and which were
  read one after another, and ten rounds never got shorter. The table's present runs serve, unless a merge of the oldest has forgotten deletions since.

## With packed rows

At 300M rows and 26M edits, the first round of a node's first replace took 5.7 s. On four cores with 2M edits, a cold round took 1.9 s and a warm one 1.0, which is 0.85 µs of CPU an edit:
half for the two rows, a third for the rule, and a tenth for the walk. A table with many edits had been left out of the practice round, and now practises on its first million.

Even warm, 26M edits need 22 CPU s after the last byte, where the target leaves 2 s. Looking the previous rows up early would save a quarter. The rest needs the new rows
met as they arrive, by a table of the edited keys' hashes on the packing threads.

## Reading ahead

A model traced and built this. `experiments/histories/` has the scripts. A warm round's profile had 24% for each of the two rows, 34% for the rule and its bookkeeping, 10% for the walk and 8% for the notes.

| Option | Finding |
|---|---|
| Meet each new row as it is packed | Reasoned, not built. The builder would first need every edit with its notes and previous row, 2 GB and 20 CPU s, by when half of a fast file has passed. It then probes 300M keys, and still sorts its notes after the last byte. Parts on several builders need it on each |
| Tune the rule: word-wise comparisons, presumptions in arrays | Kept. The rule itself fell from 25% of the samples to 22% |
| **The holders read the edits, notes and previous rows while the file arrives** | Chosen. It takes 85 to 110 bytes an edit by the arrays' sizes, within a tenant's share of the budget and for 30 s at most. What isn't read by the last byte is read then |
| Six partitions at once on a holder, in place of four | Kept, not timed alone. A partition that was read ahead keeps only one thread busy |
| Practise on rows that differ | Kept, not timed alone. The practice had met the previous file with itself, and so never took the branches of a new clash |

With 20M rows, 1.8M edits and one copy on three busy cores, the round after the last byte took 1.51 to 1.88 s in five runs before, and 0.72 to 0.80 s in three after, with a paced sender. The copy's CPU time in all was the same.
A fourth run took 2.9 s beside a fold of another table.

At full size, on 32 cores under the load, 592e2386 took 14.4 s for the first replace and 10.7 s for the second. **The target is missed:** a new table takes about 8.5 s, though none was timed undisturbed beside it.

| Stage | Roofline | First replace, s | Second, s | What bounds it |
|---|---|---|---|---|
| The file arrives, and the edits are read | That of a new table; 5.5 more CPU s | 7.4 | 6.7, with 17 CPU s | The sender. About 6 cores idled |
| The index | That of a new table | 2.7 | 0.9 | The first is not traced. Fresh memory is the likely cause |
| The first round: a row and the rule | 250 ns an edit, or 0.4 s on 18 threads | 3.9 | 2.4, with 30 CPU s | 1.15 µs an edit, on cores that share their units. The first also writes a note for nearly half of the edits, since the benchmark's teams change in every other row |
| The second round, of under 2,000 keys | 0.02 s | 0.06 | 0.48 | Probably the notes, read from the store a piece after another. They are now read 16 at once, which was not timed |
| The commit | 0.05 s | 0.16 | 0.09 | Syncs |

Lookups had a p99 of 200 ms in the worst window of that run. It was not traced, and no earlier run's figure is at hand to compare.

By the profile, reading ahead should have been half of the 47 CPU s, and it was 17. So it had probably not ended by the last byte, or had run out of room. Nothing counts that yet.

## The trace

A model ran `experiments/histories/trace.py` on 32 cores, with 300M rows and 26M edits, and plain replaces on the same machine. Latencies here are each second's p99.

| Run | Plain, s | Aged, s | Lookups in the worst second of each, ms |
|---|---|---|---|
| e1756b99, a quiet host, the aged table first | 7.1, 5.8, 5.4 | 15.5, 11.2, 10.5 | 180, 40, 51. Plain: 7, 4, 4 |
| 6a41e30b, a host that took up to two cores, the plain table first | 8.2, 7.5, 6.8 | 14.7, 18.5 | 75, 9. Plain: 8 in the worst 10 s |
| The same cluster, without sorted reads | | 11.8 | 107 |
| Without niced threads | | 11.1 | 17 |
| **Without reading ahead** | | 11.2 | 8 |

In the replace of 18.5 s the file took 14.4 s to arrive while half the cores idled. The disk is the likely cause, and was not traced.

Lookups of all tables were slow, and mostly while the file arrived. Two things met there:

- **Pauses.** Reading ahead grew each holder's heap from 1.8 GB to about 3, with a collection in most seconds. Their safepoints took 5 to 74 ms on the crowded cores. A plain replace had none of 5 ms.
- **Fresh memory.** In the first run, fetching the row files took 23, 19 and 9 s in the kernel, where a plain replace took 4.5. The aged table ran first on that machine, so that part is not its own.

The reading had ended by the last byte, against the guess above. But it only moved 15 CPU s to where the sender needed the cores: the file came 1.3 to 2.2 s later, and the round was 1.6 s shorter.
**So more than 32 MiB of edits are now read ahead only once the file has taken 10 s.** Each variant ran once, and the final code, which has none of the three, was not timed at this size.

| Stage | One thread of a busy Xeon, ns an edit | For 26M, CPU s | In the job, CPU s |
|---|---|---|---|
| The walk | 95 | 2.5 | 15, with the notes and the next row |
| The previous row | 290 to 360 | 8.5 | |
| The new row | 290 to 360 | 8.5 | 31, with the next row and the new notes |
| The rule | 220 | 5.7 | |

The load leaves the job about 14 cores, so even the 25 CPU s of the single thread take 1.8 s, where the target allows 1.4. **It is missed, at 1.5 to 1.9 times.** Meeting it needs counts that aren't exact, or that come after the commit.

| Tried | Finding |
|---|---|
| Ask the index for a slice's keys, and read the rows in their stored order (0f14915a) | 370 to 450 ns a key, against 350 to 410. In the job 30 to 34 CPU s after the last byte with it, and 32 without. Dropped |
| No index: hash all rows of a stripe, and sift them by the edited keys (`stripe-scan.patch`, on b39a30cf) | I had reckoned 200 ns a key. It took 400 to 470, and over 800 where keys are stored as text. Dropped |
| Niced threads for a holder's rounds and comparisons (cd516077) | No gain, and the longest pauses came with them. A safepoint must wait for such a thread to get a core. Dropped |
| Compare two values' last bytes first | Within the noise. Kept, as one line |

`Holder.java` gives the single thread's figures.

## Counting rows

Those who asked `GET T` during a count each counted their own, older version afterwards, and every merged run was counted anew. They now share one count of the newest version, which starts at the newest layer that is known.
With six clients asking, and batches of 2,000 edits going to 2M rows on four busy cores, the median fell from 70 to 38 ms and the p99 from 570 to 320, in one run each. All 2,239 counts were right.
The waits of several seconds, seen on starved nodes, did not appear in either run.

## A slow file

A file that takes minutes practises again whenever its time has doubled, since the edits that race it weren't there for the first practice. With 20M rows over 600 s, 180,000 edits of 90,744 keys and three copies,
all on three cores that were also running tests, it was live 2.5 s after its last byte: 1.6 s for the index, 0.4 for the round and 0.1 for the commit. The round's roofline is 0.04 CPU s.
It was not timed at 300M rows, where a warm index takes 0.8 to 1.0 s, and a commit with its rounds 0.1 to 0.3. With 10M rows over 30 s and 42,000 edited keys on four busy cores, it was live after 1.7 s:
0.6 for the index, 0.5 and 0.2 for two rounds, and 0.1 for the commit. Nothing more was tried for this case.

## A starved run

The plain replace that was to stand beside these lost up to 13 cores to its host, took 64 s, and ended with `WRONG`. The script had cut the examples off. Four smaller runs on three cores tried to repeat it, with ever more load and paused nodes.
Only the last did, where edits waited two minutes: 1,201 of its 1,202 findings came from edits that got 429 for a minute, after which the benchmark gives up. No row was wrong among the 4.7M answers that could be checked.
The other was a node that replied with an older version than before. By the code, that is its [fallback after a forwarded lookup](bugs/forwarded-lookups-went-back.md), but it was not traced.

## Left

- When an agreement settles, its entry is rewritten and shipped. For puts that happens once each, a night after their first upload.
- A deletion of a key that the file keeps gets a note at its first two uploads, of about 22 bytes.
- A full replace still looks up a new row and applies the rule for every edit after its last byte. A merge during its arrival wastes what was read ahead.
- A copy counts its rows anew after each upload, when first asked, with one lookup for each edit.
- Restores, undo and dry runs store their whole report, and a restore copies all the edits.
