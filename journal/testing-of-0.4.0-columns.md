# Independent testing of columns, reviews and the uploader

Written by a model that wrote none of the code, in half an hour, on three cores of a shared machine. All runs used real processes of commit 9d7f9dc3, over HTTP and the command line.
The scripts are in [experiments/columns](../experiments/columns).

The lead, also a model, had already run a random cross test on tables of 14 keys, through HTTP, the Redis protocol and `almanac enrich`: 40 seeds of 45 steps, which found nothing.
These runs went for what that lacked. They found no loss of saved data, and no removed or purged cell in a present row.

## Random steps

`model.py` has a model of its own, which knows columns by id. It mixes nightly files (0, 1 or 12% changed), merges, edits, changes of columns and their undos, restores and purges.
It also holds reviews, and uploads in parts, open across those. Renames and swaps include key columns. After each step it compares the whole export and some hundred lookups, and does the same for an open review.

| Key | Rows | Seeds × draws of a step | Besides |
|---|---|---|---|
| Exact | 300 | 6 × 60 | |
| Two columns | 200 | 12 × 70 | |
| Two columns | 40,000 | 2 × 50 | Row files and differences |
| `cidr` | 30,000 | 1 × 40 | |
| Two columns, and `ignore_case` | 45,000 (42 MB) | 1 × 30, 1 × 40 | Four shards on two nodes |
| `ignore_case` | 25,000 | 2 × 45 | A mix with more reviews, and 32 times `kill -9`. Each of the five roles was killed around an upload's commit or an approval |

No step differed from the model. A kill came up to 0.4 s after its step began, so some came after the reply.

## Fixed cases

| Case | Result |
|---|---|
| Tables, an open replace and an open merge of 0.3.0, upgraded, then swapped, removed, undone and restored (20 and 60,000 rows) | Right |
| A backup with a removed column and a review, then a recovery | The column stays removed. The review is left out, and the command says so |
| Merges that write 150,000 rows anew while a column is removed, then the removal's undo | All cells came back |
| The same file again after a swap, or after a column was removed and added | It is sent, and not taken for a repeat |
| `almanac upload` killed after three parts: plain, for review, across a swap, as a merge, and with a file changed in place | One commit each, with the right rows |
| Reviews from JSON Lines, and Parquet exports of a table and a review after a change | Right, as DuckDB reads them |
| `max_changed_percent` at 5,000 and 5,001 of 100,000 rows, also after a swap and a removal | Exact |
| Rules and expiring edits across a swap, a removal and its undo | They follow their columns |
| Tokens that read, edit, write, are for another table, or were revoked | As documented |
| Reviews beyond the quota, and an approval after the quota was lowered | 507 |
| Lists, reports, samples and searches after a removal and a purge | Nothing of the column after the purge. Before it, past versions and uploads' reports show it |
| The disks, searched for marks in a removed column's file, differences, merges, edits and review | With the default settings, all were gone within 11 minutes of the purge, but for that of a merge which was still open |

## Findings

| Finding | State |
|---|---|
| [openapi.json lacked the change `columns`](bugs/changes-of-columns-missing-from-openapi.md) | Fixed |
| A file with `base=N&on_conflict=rebase` is read by the names at its opening, and not by those of version N. After `a` and `b` had swapped names, an export of N put each column's cells into the other. With `as_edits` the same file follows the swap, and without `on_conflict=rebase` it is refused | [Fixed](bugs/old-file-read-by-new-names.md) since |
| A merge in parts outlasts a purge, and its parts keep the removed column's cells until it ends. `almanac_erasure_pending_tables` falls to 0 all the same. Its commit shows none of them, even in a new column of that name | Now in the manual |
| After a recovery, the undo of a change of columns is rightly refused. But it blames a new file, and suggests restoring a version that the backup doesn't have | [Fixed](bugs/undo-suggests-a-lost-version.md) since |
| A review that was sent while a column was removed empties that column, if the removal is undone before the approval | As the engine's notes say. The approval can be undone |

## Wrong guesses

- I expected a merge that commits while a column is removed to bring its own cell of that column, for an undo to show. The merge carries the old cell on instead.
  My script reported the two upgraded tables as wrong for that. I corrected it, but didn't run that case again; `model.py` checks the same rule on new tables.
- A resumed merge seemed to ignore a swap. My script had killed the command before it had opened anything, since it mistook an earlier upload for that run's.

## Not tried

Tables above 150,000 rows, several pointer or store nodes, S3, `almanac sync`, the Java client, the web page, and an interrupted upload with `--idempotency-key`, which ended before the script could kill it.
