# Rules, the guard against removals, a feed's figures, and added columns

Written by a model.

## The problem

A file in which every price was `#N/A`, or every key had lost its leading zeros, went live with 200. Nothing told a tenant that a night had been refused.
And a column could only be added by uploading the whole table.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where rules are checked | A wrapper around the parser's handler, a column at a time, while the chunk is in the cache. Without rules there is no wrapper | In the packer, which never sees the rows that repeat the last file |
| Comparing numbers exactly | Digit by digit, where they are written | `BigDecimal`: it allocates, and a cell of a million digits takes seconds. Doubles: a tie needs the exact path anyway, and `0` against `min: 0` is common |
| How an edit meets the newest rules | Settings change only with the table's pointer, so the committer waits for its mirror after its own change of them | A condition on the settings in each swap, which every move of a copy would fail |
| Counting what a whole file removes | The dry run's comparison, for small files or if the guard is on | Asking the copies, as for a repeat. That stops at the first difference, and counting would need each duplicate key sorted out |
| Where `source` lives | In the base, so that it is backed up with the rows that it describes | A record in the map, which every node would hold for every table |
| The last uploads | One entry among the outcomes, which expires with them | A list in the snapshot, which each edit writes again |
| `clashes` | Counted when asked, exactly up to 1,000 and then from the share of the hashes seen | The last upload's count, which stays after people have resolved them |
| Adding a column | The table is restored onto itself with wider rows, in a commit that carries the tenure on | Rows that may end early: it would be instant, but about twenty readers would have to pad them, the lookups among them |

An upload that is open when a column comes is read in its own columns, and written again with the new one. If it was already built, it is built again, and its rounds start over.

The guard first counted after later merges had been put into the file, as the reply does. So a key that a later merge named never counted against a replace, unlike the contract.
The builder now judges once, before that. It counts against the table's present file, and looks in the file at the base only for named keys that the upload lacks, and only if they could decide.
If that file has left the history by then, the upload passes if it would even had the base had all of those keys. Otherwise it gets `version_expired`.
An exact verdict would need the base's files kept for as long as the upload is open, which a purge must not allow.

## Wrong guesses

- That a rule need only follow the renames that an upload names. A restore brings old names back too, and the rule then rested unseen. The base now remembers the last 64 renames.
  Going by names alone failed across a swap of two, so each rename has its version, and a restore takes back those after its own.
- That recovery only had to keep the lineage's new field. The backup had already dropped it.
- That both models agreed on `changed` under a rename. They had never seen those counts for a whole file, and took every row for changed.

## Times

`experiments/feeds/features.py FOLDER PORT 5M uploads`, with one copy. All nodes shared four cores of a machine with a load near 80, so only large ratios mean much.
Each figure is the median and the worst of five alternating replaces in which nine rows of ten changed.

| Seconds | 1,000 rows | 100,000 rows | 5M rows |
|---|---|---|---|
| No rules | 0.14, 0.18 | 0.37, 0.43 | 0.80, 0.98 |
| Two typed columns | 0.16, 0.21 | 0.34, 0.39 | 0.76, 1.36 |
| `max_removed_percent` | 0.11, 0.26 | 0.37, 0.39 | 3.85, 4.59 |

The guard made a large file that is stored whole five times as slow, since the builder opens both files and looks each row up in the other. A difference has its counts for nothing.

| Cheaper ways | Finding |
|---|---|
| Compare the two indexes' hashes at the holders | An estimated 9 CPU s after the last byte, and still not exact. Not built |
| Count one slice of the hashes | Exports are in the order of the hashes, so a cut one would mislead it. Not built |
| Draw rows of the old file | Those that differences added have no number. Not built |
| **Draw rows of the new file** | Its added keys and the two sizes give the removed ones. 2,048 draws show that 1% is under 5%, with odds of 2^40. Anything less sure is counted exactly, as before |

So a limit of 0, a file near its limit and a refusal are still slow.

I took rules for lost in the noise, but that machine hid them. These are the last three of five replaces of 40M rows, with one copy on four cores:

| | Live, s | Parsing, CPU s |
|---|---|---|
| Nothing | 2.7, 3.1, 2.6 | 2.2 |
| `max_removed_percent` of 5 | 3.0, 2.8, 2.4 | 2.1 |
| Two typed columns, a byte at a time | 3.5, 3.4, 3.6 | 3.3 |
| The same, with short unsigned numbers seen a word at a time | 3.3, 3.0, 2.8 | 2.6 |

A rule with a `max`, or a `min` above 0, still takes the slower way. Adding a column to 1M rows took 2.2 to 2.5 s by the command line, with its start.
