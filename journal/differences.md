# Differences: a replace that costs what it changes

## The problem

A nightly file with 1% changed wrote and shipped the whole table, and doubled each copy's memory.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to compare | Exactly, on the builder, against the previous file as a copy holds it. The row after the last match is tried first | A digest for each row: 8 bytes a row to store and fetch, against 11.5 for the packed rows themselves, and no longer exact |
| When | After a sample of 48 rows at a copy, repeated at doubling distances | Always: a file with 94% changed would pay for fetching and comparing |
| What a repeated row leaves | Its number in a Roaring bitmap, which a part saves with its new rows | Keeping the parts' text until the commit: 100% of the bytes |
| A builder without the previous file | Fetches and indexes it, and lets a chunk through every 2 s so that the sender stays | Asking the copies for every row: it would put the whole file on the lookups' links |
| Naming the previous file | The committer lays the run over the base as it is then | The builder naming it: a merge or a relocation during the upload would leave it naming deleted files |
| Folding | The upload that passes a fifth is stored whole | A fold in the background: a second workflow, which ships the same bytes, and changes row numbers under an open upload. **The issue asked for it, and it is not built** |

The first two alternatives were reasoned, not built.

## Figures

The comparison alone, on one thread and 30M rows, on a busy machine. Each layer has 1% of the keys.

| Layers of differences | Same order, ns a row | Shuffled |
|---|---|---|
| 0 | 63 | 940 |
| 2 | 134 | 1,100 |
| 4 | 240 | 1,150 |

Parsing and packing a row cost about 125 ns, so in order a comparison is no dearer than a load until layers gather. That is why they merge by tier.

Three nights of 1% on 100M rows with 2M standing edits, on a busy machine: a copy fetched 36.5, 38.3 and 146 MB (with a merge), against 1,150 for the table, and its mappings
grew by 1% a night. Two stages ran on too few threads, and were widened afterwards: sorting the difference (1.2 s on four), and comparing the chunks that were parsed before
the previous file was open (2.5 s on one).

Beside Hollow, at 10M rows in one run: 1.64 s from file to answering against 3.99, but 3.6 MB a night against 1.09, since our runs hold text rows and filters, unpacked.

## What an aged table still costs

Every upload meets every standing edit, and its report lists each kept row with its values. In the runs above that took 1.3 to 2.1 s after the last byte for 2M edits, and
wrote about 70 bytes an edit to the store. That is more than the difference itself. Copies fetch none of it.

The cure is not built. A difference need meet only the keys that it changes and those with notes, and could carry the count of kept rows forward. The report would then
list kept rows from the table's edits at that version, in place of storing them.

## A bug on the way

`RunWriter` joined small partitions as if they were edits, and so read a version from rows that have none. The thirty nights of `DifferencesTest` found it. It could also have failed
an upload with duplicate keys.
