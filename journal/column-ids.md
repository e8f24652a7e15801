# Columns with ids

Written by a model, on a machine that it shared with other work.

## The problem

Adding a column rewrote every row and every edit, and took as long as an upload. Removing or renaming one needed a file.
Columns were known by name, so each feature that compared two versions had to follow the renames between them, and [several](bugs/columns-confused-across-renames.md) [bugs](bugs/cells-under-the-wrong-columns.md) came of that.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where ids are listed | In each base, for its file, its differences and its edits together. Cells keep their positions until the next whole file | A list in each run and row file, as Iceberg has for each data file. Every reader of edits, and the compactor, would have had to map cells. Here a run is only ever read with its base |
| Where rows are mapped | Once, as a row leaves for a reader. A table whose columns never changed skips that | Rewriting the copies in the background: they would fetch, and an undo would need the old files |
| The ids of a table's first columns | A hash of the name | Counting from 1. Stored versions of earlier releases would need their ids worked out from the table's start, and the history doesn't reach that far |
| The ids of later columns | The next of the times that order the table's merges | A counter. A merge's stamp would then have to list its columns, where now its time tells which it had |
| What an undo of a change is | Another change of the metadata | A restore: it would rebase all edits, begin a tenure and take a place in the history |
| A removed column's cells under later writes | A put or a merge reads the row and carries them on | Letting them go. Whether an undo found a cell would depend on the kind of the write, though a patch and a put show the same row |

`Widening`, `Rechecking` and `TooNarrowException` are gone. `ColumnHistory` is now a log of names, which tells how to read the header of an upload that was opened earlier.

## Where the contract was silent

- An open merge follows a rename by a replace too. Before, its cells went by name, into whichever column had that name by then.
- A file that is saved as edits follows renames since its base. Before, it was refused.
- An undo of an added column removes it, so that can be undone as well.
- A change can't be undone after a purge, and a token that may only edit can't undo one.
- `GET T` no longer lists the rules of removed columns.
- Adding a column asked nothing of the quota. That was [reversed](bugs/room-outside-quotas.md#added-columns).

[The engine's notes](../engine/README.md#changes-of-columns) have the other rare cases.

## The price

- While a table has removed columns, each put reads its row first, as a patch does.
- A lookup in a changed table copies each row once more, until the next new file.
- The first replace after a column was added or removed is stored whole.
- A fold writes a byte for each added column into each row, which the quota counts ahead.

## How it is tested

The reference model holds the edits of removed columns under names that no file has. The simulation knows each column by an id of its own, and one of its stories has a client that does nothing but change columns and undo that.
`ColumnHistoriesTest` follows cells and rules through random histories, the twins get the same changes, and the checker removes a column before half of its purges.

## Figures

One node of each role ran on six cores that other work kept busy. Each request was sent 21 times to each table, in turn. The times are medians, with the longest in brackets, until a lookup showed the change.

| Rows | Add | Rename | Remove | Undo of the removal |
|---|---|---|---|---|
| 1,000 | 44 ms (275) | 43 ms (89) | 40 ms (86) | 61 ms (113) |
| 1M | 47 ms (101) | 45 ms (89) | 42 ms (112) | 56 ms (95) |
| 100M | 45 ms (94) | 48 ms (93) | 36 ms (88) | 59 ms (101) |

The serving node's folder had 1,747,044 KiB before and after.

Another model later timed 300M rows of the main job's shape, with `experiments/columns/times.py`. One node had every role and the only copy, which lay in memory. It shared two cores with the script, on a machine whose load was about 150.

| Rows | Add | Rename | Remove | Undo of the removal |
|---|---|---|---|---|
| 1,000 | 14 ms (18) | 13 ms (19) | 11 ms (18) | 15 ms (26) |
| 300M | 14 ms (50) | 15 ms (23) | 16 ms (24) | 18 ms (26) |

The copies' folder kept its size to the KiB, and the 168 commits added 2.3 MiB to the node's other files. The tables had no edits.

In a table whose columns never changed, a lookup tests one more flag for each key. `bench lookups --rows 3M --styles batch` gave 1.48M and 1.50M keys a second for a core before the change, and 1.33M and 1.39M after it.
A compiler shared the cores during these runs, so they don't settle whether that costs anything.
