# Merges beside other uploads, and late undos

Written by a model.

## The problem

A merge of one row failed an open 8 GB replace at its commit, and two feeds with different keys refused each other 19 times in 40. Every merge also took one
of the history's three places. Friday's wrong file could not be undone on Monday, nor at all once a schedule had sent it again.
These are one problem: an upload must learn what happened to each key since its base, long after the versions are gone.

## What is stored

A **tenure** is the versions from one new file to the next. Merges and repeats carry it on. Its **trail** has a trace for each key: the last merge
that named it, and the edits that merges and repeats ended.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to find later merges | Runs in the base, compacted by tiers | Walking the history: 86,400 commits a day, and gone by Monday. The differences: they lack rows that changed nothing, and a fold erases them |
| What a trace holds | Versions only. Within a tenure, a named key has its last merge's row in the last file, and an edit that a repeat settled has the file's value | The rows: a second copy of a table that is fed by merges, and one more place to erase |
| A trace's version, which its builder can't know | The committer stamps the run, and compaction writes it into each trace | The committer rewriting a merge's keys while edits wait |
| Where ended edits go | The trail. Traces add up, and a held edit outranks one, so a round never has to take one back | The entries: lookups read those. The notes: the rule would have to know about undos |
| The version before a new file | A snapshot of its own, named by the base, and moved out of old segments with the table | A pin: it would keep every shared segment for a week, seven times the history's disk. Its files listed in the base: four times the bytes in every merge |
| What a guard compares with | Five numbers in the upload's record | The base's version in the history, which a slow upload outlasts |

## Catching up

The plain way is to start again whenever the file has moved. A large upload would then never end beside a busy feed. Holding merges back for a turn would
need a lease and a timer. Instead an upload catches up with merges as it does with edits: in rounds, of which the committer does the last. `LaterMerges` brings the file up to date.
Then the keys that changed are taken out of the counts as they were, and met again as they are.

- A merge is built again after a replace, a purge or a fold. Its cost follows its own rows.
- A replace may hold the numbers of the present rows. So while one is open, no merge writes the row files anew, as no fold does.
- A purge rewrites the whole file and can't catch up. Merges wait while its claim lives. One that has outlasted a purge writes under a new owner, since the cleaner erases by owner.
- Such a merge takes the purge's version as its base, but not with `overwrite_edits` or `on_clash=file`. That would end edits which were made after its file was cut.
- `added`, `changed` and `removed` of a replace are against the file at its commit. Those against its base would need rows that may have expired.

## What an undo means

It takes back what its upload did, and leaves what merges did.

1. A later edit that a repeat settled is held again, since the file that had its value goes. If a merge has named the key, that merge's row stays instead.
2. An earlier edit comes back, unless a merge ended it, or a later edit took its place.
3. Those that come back meet the merges' rows as one merge under the default options.

Replaying every later commit over the old file would be exact, but needs every version, or a shadow table whose rows no copy has. The case in which that lost an edit
is [mended only in part](bugs/undo-leaves-a-settled-edit.md): the wrong file agrees with an edit, and a merge then settles that.

A repeat must be one however it is stored. A digest of the rows would cost every upload something for each row. `Sameness` instead compares only a whole file that has
as many rows as the last, and stops at the first that differs. A file that lacks rows which a purge erased is no repeat.

## Wrong guesses

- That a row which a replace marks as repeated equals the row file's. It equals the row as the differences had it *then*. A merge that removed it afterwards
  broke the count of a difference, in 3 of the first 40 stories with feeds. `Repeats.allowForMerges` now takes such rows out.
- That a trace from an early round is always harmless. If another merge ended the same edit first, undoing that one didn't bring the edit back. The first end now counts.
  And if a newer edit took the place over before the commit, an undo dropped that one. A trace now counts only against its own edit. Both showed in about one story of 150.
- That the simulation would reach repeats. With the count of ended edits left out, so that every unchanged file was a repeat, 48 stories and 24 twins passed. The worked histories failed.
  `FeedHistoriesTest` was written then: 80 of its seeds commit about 1,100 repeats, 800 uploads over other uploads, and 290 undos over them.

## Times

`experiments/feeds/times.py FOLDER PORT 20M`: 20M rows, one copy, 500 edited rows a second, and a merge of 1,000 rows every second. Everything shared four cores of a machine
with a load near 60, so only the ratios mean much. Runs alternated. No merge was refused, and merged rows were checked after each run. It has not been timed at 8 GB.

| Seconds: median, and worst | Alone | With merges | Ratio |
|---|---|---|---|
| A whole replace, 5 runs | 10.8, 11.3 | 10.4, 12.0 | 0.96 |
| A file with 1% changed, 3 runs | 12.1, 15.4 | 13.1, 16.8 | 1.08 |
| An undo, once; with merges, also after 100 of them | 1.2 | 1.6 | |

The slowest merge beside a replace took 0.6 s. One beside a purge waited all of its 17 s. On 10,000 rows, 1, 2 and 16 feeds made 22, 50 and 59 merges a second.

An identical file with `duplicates=last` is stored whole, so `Sameness` reads all of it. Sorting its rows to look them up took 52 s, where a new file took 16. Asking the copies in the file's order took 28 s beside 26, in one run under more load.

## What it costs

- The store keeps three earlier files of each table for a week. The small ones are copied with their table every six hours.
- The trail counts toward no quota. It has the distinct keys that merges named in a day, or in a week while the tenure's upload can be undone. It is pruned only when it is compacted, so a table that goes quiet keeps it.
- Merges expire no version, up to 1,000 rewritten files in the history. Without a bound, a base would grow with each.

Tests that changed: those that undid a repeat, or used repeats or merges to push a version out of the history or to refuse an upload, now send a file that differs or use another refusal.
