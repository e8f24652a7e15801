# What each route and job holds at once

Names: what-each-job-holds; the suspected crashes; invariant 9
State: open for the gaps at the end, of which the first has a test. The rest is fixed

A model went through the routes and background jobs for work that is bounded by its bytes as sent or stored, and not by what they become in memory. *Tried* means on a cluster with a builder of 512 MB and other nodes
of 256 MB, one kind of work at a time. The rest was read.

## Suspected crashes

| Suspect | Result |
|---|---|
| `GET T`, and so pages and exports | Real: [fixed](replies-built-before-their-charge.md) |
| The list of tables, placement | Tried with 30,000 tables and 900 unread replies: no crash. They are charged now all the same |
| Paused HTTP/2 bodies | [Fixed earlier](connections-without-a-token.md). Not tried again |
| Many wide CSV or Parquet uploads | Not real as tried: 300 Parquet files, 200 of JSON Lines and 200 with 500 names of 1 KiB got 200 or 429. Their sorts [have a bound now](work-of-many-uploads-at-once.md) |
| A huge file of duplicates | Real: [fixed](file-of-duplicates-ends-a-copy.md) |
| Over 30,000 mappings | [Fixed earlier](small-tables-fill-the-heap.md) for keyed files. Not tried |
| A bad sector in a backup | `FileRef.verifyMapped` reads a copy of each step and turns the fault into damage, so `isIntact` says no. `CopyFolderTest` shows that for a page that fails. Not tried on a backup |
| Long distinct names in nested JSON | Not real any more: 200 MB of names of 20 KB, and 10 million short distinct ones, were both taken, in 44 s together on an overloaded machine |

## Routes and jobs

| Work | Holds at once | Bound for the node | Tried |
|---|---|---|---|
| Lookups, edits, pages, changes, exports | What [the budget's table](../../engine/README.md#a-nodes-budget) says | Budget | Four exports of 700 MB |
| Lists, placement, status of an upload | A page of 10,000, or all placements | Four workers build them; then the budget | Lists, placement |
| Receiving a file | Text, pages, packed rows | The parser's memory, the outbox, the budget | Yes |
| Sorting a small table | About four times its 32 MiB | Workspace | 4 million short rows, four at once |
| A difference | An eighth of the heap, and partitions | Workspace | 100 MB of 700 |
| Copying repeated rows, joining parts, finding a duplicate's lines | Whole row files | Workspace | The first two |
| A merge of a file | Its sorter, partitions, a dry run's old rows | One large at a time; workspace | Yes |
| A rebase | 32 MiB a partition | Workspace; on copies the budget | 48 at once |
| A dry run's comparison | A slice and 8 MiB of rows | The computing threads | Yes |
| Restore, undo, compaction, remnants | Three times a run's file | Workspace | 32 restores |
| Purge, fold | Three row files, and 64 rows for each read | Turns; workspace | 30 purges |
| Indexing on a copy | A row file and its hashes, or one bucket's duplicates | Threads by heap | 16 million rows |
| Copies | Objects, small files, columns, filters of ranges | [Half of the heap, and `cache_megabytes` twice](records-and-copies-without-a-limit.md) | 39,651 tables, then 429; a restart |
| Records of parts | Up to 2.3 KB each | 48 MiB | 16,922, then 429; a commit of 10,000 |
| Records of uploads and refused names | 2 MiB, and 10,000 | For each tenant; then as tables | Names |

## The first list of gaps

A second model took the gaps that the first had listed, with the same heaps.

| Gap | Result |
|---|---|
| The bounds add up to more than a builder's heap, and a large step counts as half | Real: [fixed](builders-bounds-add-up.md) |
| A rebase of the few wide rows in a difference | Real: [fixed](few-wide-rows-among-many.md) |
| The cleaner's copies of a segment | Purges over six segments of 35 to 45 MB ended nothing. They are [in the workspace](builders-bounds-add-up.md) now, as are reordered parts |
| Many tables with long headers at once | Not real as tried: with 400 tables of 500 KB of names, 400 writes, `last-file`s, reports, statuses, histories, lookups or purges at once got 200 or 429 |
| Paused copies hold the workspace | Real as a wait. With the only copy paused, two tenants' merges held up a third's file of 20 MB for 8 s, while the builder indexed their tables. Small uploads and commits now [have a reserve](builders-bounds-add-up.md), and a table whose copies are known to be down is indexed before the workspace is entered (`BoundedUploadsTest.mergeHoldsNoWorkspaceWhileItsBuilderOpensAFileThatHasNoCopy`) |
| Calls between nodes | Read: a message of over 256 KiB is counted on the node that gets it, relayed calls too, but never refused. Its sender has admitted it. A relayed lookup's [columns were not counted](answers-hold-their-columns.md) |
| RESP | Real for [one `MGET`](answers-hold-their-columns.md). 100 open transactions of 18 MB and 200 unread pipelines of `HMGET` with 65,000 fields ended nothing |
| The insides of the store | Real for [puts that trail](slow-store-ends-a-builder.md), and by measurement for [its list of objects](store-lists-every-object.md) |
| Backup and recovery | Not real as tried: both moved 459 MB with a heap of 256 MB. They hold four objects and 32 tables' small files at once, and the whole map |

## The second list of gaps

A third model took the gaps that the second had left, with the same heaps, on an overloaded machine. What it changed is in [one file](gaps-in-a-nodes-bounds.md), with what was and wasn't shown.

## Gaps

- A step that begins before its table's copies are known to be down, or beside copies that are slow, holds its room while it waits. Other tenants' heavy steps can wait behind it. That ends no node. The memory is really held, so the lease can't be given back while it waits.
  `BoundedUploadsTest.mergeHoldsNoWorkspaceWhileItWaitsForSlowCopies` shows it, and is expected to fail.
- A dropped table keeps its pointer for good. These count toward a full node, which refuses new tables and lives, but toward no tenant's quota.
- The cleaner's [listing of runs and data files](cleaner-lists-the-whole-store.md) and [the sum of several roles](several-roles-fill-the-heap.md) have been fixed since. So has [the sum on a serving node](full-serving-node-ends.md). Those files say what each leaves.
