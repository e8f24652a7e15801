# Shards: the file's side

Written by a model.

## The problem

A table had to fit one serving node, and a replace put all of its rows through the links and cores of three nodes, however many there were.
[A spike](spread.md) had shown the gain of splitting it. Row files already sort each frame into 256 stripes by the top byte of the keys' hashes, and the index
has its partitions by stripe. So a shard is a range of stripes, and the question was where to cut.

## Where the cut is made

None of the losing options was built. They were judged from the code.

| Option | Finding |
|---|---|
| The packer seals frames and objects for each shard, and a file lists a row set for each. This was the plan | The number must be known at the first byte, and agreed by all builders. A part of 32 MiB in 32 shards makes objects of 400 KB. Listings, exports, backups, purges, undo and the lines of a duplicate all read the store, and each would need a second form |
| The store keeps whole files, and cuts a valid smaller row file for each holder | A new call to the store, which a bucket doesn't have. Rows get other numbers on each holder, so a nightly file's marks mean nothing elsewhere |
| A holder keeps a sparse file | Holes come in pages of 4 KiB, and loading a mapping fills them |
| **A holder fetches the blocks of its stripes by ranged reads, and reads them at the whole file's offsets** | Chosen. The store and the packer are as they were, and so is all that reads the store. Blocks keep their checks, rows their numbers, and a partition of the index its bytes |

The number of shards is one tagged field. It is part of a row set's id, so the index's layout follows from the set alone. It can be chosen once the size is known.
A guess while the file arrives only decides what is staged, and a wrong one is staged again.

A node holds one excerpt of each file, with all of its shards, and not one for each shard. A lookup then has one index, as before, and a node that has every shard takes the old path.
With one for each shard, 256 shards of 300 files on three nodes would have passed the kernel's limit on mappings. The price is that a node which gains or loses a shard writes its whole share again.

## What an excerpt costs

`experiments/shards/Excerpts.java`, on one thread of a busy machine, in the last of three rounds. Shares are of the stored file. Times are ns for each row that is held, or each key of a batch of 100.

| Rows | Stripes held | Fetched | Requests a file | Kept | Index | Lookup |
|---|---|---|---|---|---|---|
| 30M of digits, 150,000 a frame | All | 100% | 1 | 100% | 30 | 284 |
| | 50% | 45.6% | 17 | 45.5% | 43 | 303 |
| | 15.6%, in three ranges | 14.4% | 33 | 14.3% | 29 | 285 |
| 10M host names, 100,000 a frame | All | 100% | 1 | 100% | 71 | 372 |
| | 50% | 47.8% | 34 | 47.7% | 91 | 535 |
| | 15.6% | 15.6% | 56 | 15.5% | 86 | 439 |
| 10M of digits, 2,400 a frame | All | 100% | 1 | 100% | 64 | 414 |
| | 50% | 99.8% | 10 | 48.8% | 107 | 700 |
| | 15.6% | 100% | 9 | 19.4% | 89 | 506 |

The least that a holder can fetch is its share. It takes less than that of the stored bytes, since it leaves the byte of order behind.
A slow sender's frames are smaller than the gap that is worth a request, so such a file is fetched whole and cut by the holder.

At first an excerpt didn't tell where its bytes are in memory, so a batch's cache misses didn't overlap. Lookups in digits then took 602 and 489 ns, beside 277 for a whole copy.

## Passing excerpts on

At first every holder fetched from the store. On 20 serving machines and 6 stores, the stores' links then bounded a replace: each sent over 300 MB/s, while the serving nodes sent nothing,
and the copies lagged by 1.3 to 5.7 s after the last byte. Holders with the same share have the same excerpts, so now one of them cuts each, and the others fetch it from there.
That leaves the store one pass to send to the holders, where it had three: six nodes on one machine, with three holders of each shard, took 56 MB from the store for a file of 58. Its gain on separate machines has not been measured.

## A share that changes

Such a node at first fetched all of its new share. It now copies from the excerpt that it has, and asks the store for the blocks that this leaves out. Each block is checked as it is copied, and after any
failure the file is fetched as before. In `ExcerptTest`, a holder of three shards of 16 fetches under a sixteenth of the file for a fourth, and nothing to give one up. It was not timed. The index is still made anew, and the disk needs room for both shares.

## Differences stay whole

A holder could skip the files of a difference that lie outside its stripes. But then another node would have to ask it for keys in one state of the file, which every merge changes, and
two holders are seldom at the same one. Row files change only with a whole replace or a fold. So a node settles edits and differences itself, and asks others only for keys in a row set, by its id.

That would leave each holder of a billion rows with up to 12 GB of differences. Their room is therefore divided by a quarter of the number of shards, and by 16 at most.

## The nightly file

| Option | Finding |
|---|---|
| Each builder opens the previous file, as for a whole table | With many builders, each fetches and indexes all of it |
| Store it whole | It is the quickest, but the store keeps three earlier files, and every holder fetches its share each night |
| A builder opens only the previous row files near its part | No load on the serving nodes. But a fold puts added rows at the end, where no part would look, and a shuffled file finds nothing. Not built |
| **Send each holder its stripes of the packed frame** | Chosen. It has the previous rows and their index, and runs the same matcher, since rows keep their numbers. It returns two bitmaps and the rows that differ |

`bench replace --rows 20M --changed 0.01 --replaces 3 --serving 6`, with twelve nodes on four cores of a busy machine. The runs were not alternated, so only the CPU times say much.

| | Seconds to live | The builder's CPU s | The serving nodes' |
|---|---|---|---|
| Whole, compared on the builder | 15.3, 8.6, 12.9 | 20.2, 16.8, 23.8 | 15.0, 5.7, 8.8 |
| 8 shards, compared at the holders | 19.8, 16.8, 21.3 | 15.4, 13.8, 15.3 | 33.5, 28.1, 36.5 |

So it costs more in all: each row is packed, sent and unpacked before it is compared. What it gains is that no node needs the whole file, and that the work is spread.

A fold of a file in shards needs no index either. It reads the row files from the store one by one, and asks the holders which keys of the differences have a row.
A dry run's comparison opens both files a few shards at a time.

## With every holder lost

A builder used to fetch and index the whole table before a patch could read its row. It now first opens only the stripes that the waiting edit needs, as an excerpt, and
the rest of the lost shards after that. Up to eight such glimpses are open at once, since each takes a mapping for every file. That holds for a table in one shard too.

With the only holder of 6M rows killed, in turn on four busy cores, a patch took 0.21, 0.24 and 0.19 s. Under 0.2.0 it took 2.34, 2.64 and 2.69.
The first form opened a whole partition of the index, which for a table of up to 256,000 rows is all of it.

## What is left

- A dry run's duplicates are found by one builder, which opens all of the new file.
- A copy that loads outside an upload fetches its excerpts from the store, unless its share has more than three holders.
- A node whose share grows to all the shards fetches the whole file.
