# Differences: a replace that costs what it changes

The comparison has since [moved to the holders](comparing-at-holders.md).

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
| Folding | In the background: see [folds.md](folds.md) | Storing the upload whole that passes a fifth, which came first |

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

## What an aged table cost

Every upload met every standing edit after its last byte, and stored each kept row in its report. In the runs above that took 1.3 to 2.1 s for 2M edits, and
wrote about 70 bytes an edit. [aged-tables.md](aged-tables.md) has the cure.

## After the last byte

The 3.3 to 4.2 s above included 1.3 to 2.1 s for standing edits. The rest was work that followed the file's size, or was done twice:

| Step | Was | Is |
|---|---|---|
| Finding the keys that are gone | A walk of every row group, since a row can't be reached by its number | The walk is made while the file arrives, and notes every 64th row's place |
| Changed keys | Sorted twice, as new and as doubtful, and looked up twice | The comparison notes their numbers as they arrive. Only keys that an earlier difference has are looked up |
| The new rows | Saved as row files, read back, and saved again as a run | Up to 128 MiB stay in memory, if the file comes in one request |
| A removed row that an earlier night added | The whole run was made and saved again | Only the search is added. It still reads all the differences |
| The copies | Began once the run was saved and the edits rebased | Fetch each file as it is saved |

A trace between the first step and the second, at 40M rows on a busy machine, gave these shares of the builder's time: sorting 12%, looking up and gathering the changed rows 57%,
the keys that are gone 15%, saving and staging 7%, the commit 9%. That is why the second was built. The steps were not timed one by one.

A shuffled row read its index line and its group twice, and then the next group, which nothing had loaded. It now reads only the group that the batch's hints loaded.
On an overloaded machine the builder still used 1.0 µs a shuffled row in all, against 0.46 in order. The gain was not timed on a quiet one.

## Bytes

A run has 33 bytes a row, and Zstandard leaves 52% of them: the filter and the index, a fifth of the file, hardly shrink. A night of 1% fell from 3.8% of the table to 2.0%.
The store packs a difference always, even on one machine, and tells it by a bit in its name. A header read for every run would have cost the edit path a round trip.

Hollow's delta has 11 bytes a changed row, and ours 19. To match it a difference would have to be row files that each copy indexes. That would also let it leave before the last byte,
but every reader of differences through the store would have to ask a copy. It was not built.

## A cache, a fetch or a digest

For 300M rows. The sizes are measured ones, scaled. The times are worked out from them, for the slow links seen between machines (65 and 135 MB/s) and a disk at 400 MB/s.

| Way | Bytes | Time | Exact |
|---|---|---|---|
| Kept on the builder, in its page cache | 0 | 0 | Yes |
| Kept on its disk | 10.9 GB read | 27 s, while the file arrives | Yes |
| Fetched and indexed | 2.9 GB over the link | 44 or 21 s before comparing starts | Yes |
| A digest of 8 bytes a row | 2.4 GB over the link, and as much more in the store | 37 or 18 s | No, and it can't name a removed key |

Rows pack to 9.5 bytes, so a digest saves a sixth, and only pays for wide rows. The cache stays, with the fetch behind it. A builder's first difference, and its first after a fold,
still cost one copy's loading on top of the comparison.

## A file that is not sent

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose digest | The builder's own, XXH3-128, which it already makes for idempotency keys | One that the client declares: that proves nothing. SHA-256: it would slow the one thread that every byte passes |
| Telling other files quickly | A second digest, of the first MiB | The size: nightly files of fixed width all have the same |
| Where it is kept | A record that the builder writes after the commit, and that counts only for that base and row count | In the base: a change of format for what is only a hint |

XXH3 is not collision resistant. Someone who writes a feed's rows could craft a file that is taken for the last one, and so delay their own change.

## Whose export a file is

An export's name must stay `prices.v455.csv`, so it can't hold the tenant. The CLI and the page therefore ask for a dry run against that version, and propose edits only if half of its rows are
unchanged. They also remember their own exports, and propose nothing for a name that they have saved from another tenant. A twin table's export that came from
elsewhere, with mostly the same rows at the same version, can't be told from this table's.

## A bug on the way

`RunWriter` joined small partitions as if they were edits, and so read a version from rows that have none. The thirty nights of `DifferencesTest` found it. It could also have failed
an upload with duplicate keys.
