# Copies that answer from packed blocks

Written by a model, which also made up the rows of the trials.

## The problem

In 0.2.0 a row of the main job cost 690 ns over the cluster. Two thirds of that was on the copies, each of which unpacked it to 36 bytes, hashed it and
spilled the hash. A spike answered from packed blocks at 200 ns and 17 bytes, but knew only digits, and had no row numbers and no duplicates.

The same bytes had to be written in one pass, sent over links, read in place with every read checked, read from a disk in one read, and later split by key into shards.
[format/README.md](../format/README.md#row-files) has the layout that came of it.

## The first trial

`experiments/blocks` at 69a39faf runs the designs in turn on one thread, beside the classes of 0.2.0, and compares every answer with the input. The other cores of the
machine were busy, so times are about twice those of a quiet one: trust the ratios. The codec was tuned on the first five shapes, and the others were kept aside.
Each had 400 MB, and digits 1 GB. Each pair is new / 0.2.0. Times are ns a row, and a lookup is one key of 100.

| Rows | Text, bytes | Stored | In a copy | Packing | A copy's work | Lookup | Absent key |
|---|---|---|---|---|---|---|---|
| Digits | 27 | 10.3 / 9.5 | 15 / 36 | 64 / 46 | 47 / 101 | 389 / 400 | 249 / 472 |
| UUID keys | 79 | 27 / 28 | 32 / 96 | 155 / 231 | 82 / 242 | 467 / 376 | 255 / 415 |
| Host names | 81 | 28 / 22 | 33 / 97 | 287 / 366 | 158 / 281 | 576 / 377 | 278 / 419 |
| Free text | 235 | 129 / 149 | 134 / 249 | 1,511 / 1,095 | 118 / 487 | 1,006 / 774 | 229 / 424 |
| 50 columns | 380 | 137 / 234 | 142 / 398 | 1,787 / 2,372 | 123 / 865 | 1,475 / 919 | 210 / 400 |
| Orders | 49 | 17 / 12 | 22 / 61 | 166 / 158 | 58 / 167 | 461 / 396 | 243 / 395 |
| Email addresses | 75 | 20 / 34 | 25 / 92 | 320 / 500 | 162 / 305 | 534 / 371 | 258 / 381 |
| IP ranges | 72 | 25 / 23 | 30 / 89 | 296 / 257 | 122 / 265 | 577 / 416 | 309 / 406 |
| URLs | 115 | 35 / 26 | 40 / 120 | 477 / 555 | 188 / 357 | 618 / 465 | 245 / 407 |
| Tokens | 101 | 65 / 62 | 70 / 118 | 180 / 274 | 97 / 287 | 523 / 455 | 242 / 400 |
| Chinese text | 100 | 68 / 78 | 73 / 117 | 679 / 224 | 76 / 260 | 601 / 452 | 232 / 386 |
| Mostly empty columns | 650 | 220 / 161 | 225 / 668 | 12,021 / 2,764 | 157 / 1,307 | 6,732 / 1,168 | 214 / 387 |

The price is in the lookup of a key that is present, which now unpacks its row.

## The options

### The order of the rows

| Option | Finding |
|---|---|
| As they arrive, as in the spike | Each copy must hash and partition all keys before it can index them, through 8 bytes a row of fresh memory. Shards would need another format |
| **Sorted within each chunk by the hash's top byte** | Chosen. One partition of the index is made from its stripes alone, with no spill. A shard is a range of stripes. The sort is stable, so `duplicates=first` and a nightly file's order survive within a stripe |
| Sorted whole by each copy, into buckets of four, with no index | 11.3 bytes a row, and as quick to make (51 ns against 47). But lookups took 462 ns against 389, and an absent key 386 against 249. It needs twice the rows' memory while it sorts, a copy's bytes are no longer the store's, and an absent key costs a read of the disk |

### Text that can be read a cell at a time

Bytes for a cell, then ns to pack and to read it.

| | Host names, 39 bytes | Free text, 176 | URLs, 48 |
|---|---|---|---|
| **255 symbols (FSST)** | 10.7, 116, 91 | 97, 914, 313 | 16.2, 163, 104 |
| Symbols with codes of 12 bits | 13.1, 159, 92 | 84, 1,029, 288 | 17.2, 203, 100 |
| Pairs of bytes | 21.0, 141, 105 | 103, 638, 358 | 25.9, 170, 124 |
| Huffman | 22.8, 117, 173 | 106, 428, 761 | 29.8, 145, 211 |
| Zstandard with a dictionary, a cell at a time | 20.8, 1,814, 712 | 98, 3,203, 1,584 | 26.8, 1,767, 815 |
| Zstandard in pages of 4 KiB | 9.1, 268, 12,429 | 99, 1,487, 13,982 | 14.0, 352, 12,817 |

### The checks

For 124 bytes CRC-32C took 20 ns, and komihash and XXH3 25. Blocks of 128 bytes spend 3% on checks, and rows run across them, so nothing is padded.
A frame's salt is made of its blocks' own CRCs. So it costs no pass, needs no random numbers, and every node upgrades an old file to the same bytes.

### From a disk

Lookups of 20 keys in 37M rows, past the page cache. Opening the 530 MB took 12 reads, of 240 KB in all.

| | Reads a key | Median, µs |
|---|---|---|
| 20 bare reads at once | 1 | 498 |
| Present, with the index in memory | 1.002 | 518 |
| Absent, with the index in memory | 0.008 | 13 |
| Present, with the index on the disk | 2.003 | 1,053 |
| Absent, with the index on the disk | 1.022 | 520 |

### What the trial left out, and what that cost

I took the trial's 15 bytes for the product's figure. Reading the engine showed three wrong guesses.

| Guess | What is so | Cure |
|---|---|---|
| Chunks have 4 MiB, so a table of each frame's stripes fits on the heap, and the index can count places within a stripe | With many slow senders a chunk has 64 KiB. An 8 GB table would then take 250 MB of a copy's heap | The table is in the frame's blocks, and only the making of the index reads it. The index counts places in the whole file, at about a byte a row more |
| The order of arrival can be dropped | A refusal for a repeated key names both lines | A byte a row at the frame's end. No lookup reads it, and a fold writes none |
| A row's place is as good as its number | Differences keep bitmaps of row numbers, which must be dense | Where rows vary in length, a mark for each 512 bytes: 0.8% |

The trial also sized each stripe's index by its rows. A file keyed by the wrong column has all its rows in a few stripes, and would have asked for gigabytes. All partitions now have one size.

### Small tables, and old ones

Up to 32 MiB a table is still one keyed file. Learning a column takes milliseconds, so a file's first 512 KiB for each column stay plain.

A row file of 0.2.0 is repacked by each node that fetches it. So there is one reader of old files and one serving path, and no migration of the store that could fail halfway.
At first each fetching thread held the whole new file twice, which by my sums would have ended a node with a small heap at its first start. It now writes a frame at a time.
A cluster of 0.2.0 with 2M host names, an open nightly upload and a listing under way was started on the new build with heaps of 300 MB for all but its builder. Every lookup, count, page and export was right, through a fold and a purge too.

## In the product

The main job on 32 quiet cores, in turn:

| | First byte to live, s | Sent, s | Last byte to live, s | The copies' CPU s, with the load |
|---|---|---|---|---|
| Before, with the parallel digest | 24.4, 12.0, 11.9 | 9.2 to 9.5 | 2.4 to 2.8, and 13 once in fresh memory | 170 |
| Packed rows, and no records between parser and packer | 11.2, 10.1, 8.9 | 7.8, 6.2, 6.0 | 3.3, 3.9, 2.9 | 88 |

I had guessed that the index would take 0.4 s, from 7M rows on one thread. At 300M rows it took up to 2 s, so the time after the last byte grew. Hashing had been hidden behind the upload, and
`HashedKeys` has since put it back there, but the first runs with that still took 2.6 to 2.9 s.

`experiments/blocks/Stages.java` times the product's classes on one thread of the busy machine, on 200 MB. SHA-256 took 0.87 ns a byte there.

| Rows | Text, bytes | Stored | In a copy | Parse, ns | Pack | Index |
|---|---|---|---|---|---|---|
| Digits | 27 | 11.4 | 16.7 | 37 | 73 | 48 |
| UUID keys | 79 | 28 | 34 | 82 | 156 | 82 |
| Host names | 80 | 29 | 35 | 95 | 306 | 155 |
| Free text | 235 | 131 | 137 | 413 | 1,500 | 128 |
| 50 columns | 380 | 150 | 156 | 550 | 1,790 | 140 |

The spike parsed and packed digits in 25 to 32 ns on other cores, and the bare work is about 15. The product is far from that, and its profile is flat: scattering rows to their stripes,
hashing and gathering a column's bounds each take an eighth of the packing. Two thirds of the time for free text goes to finding symbols.

With the digest, the intake's changes and the spaced rounds, at the full load and in turn with 0.2.0:

| | First byte to live, s | Sent, s | Last byte to live, s | Lookup p99, ms | Within the guards |
|---|---|---|---|---|---|
| b63df09d | 23.2, 13.6, 13.3, 13.7, 14.0 | 11.1 to 13.7 | 2.2 to 2.4, and 9.5 once | 11.5, 3.2, 3.0, 2.7, 3.3 | 4 of 5 |
| b359b824 | 11.2, 10.3, 9.2, 10.2, 10.0 | 6.4 to 7.8 | 2.8 to 3.4 | 7.6, 4.4, 3.9, 5.4, 4.5 | 3 of 5 |

The copies took 103 CPU seconds at the median where they had taken 173, and the builder 59 where it had taken 53. The time after the last byte and the lookups' tail both got worse.

### Each later change alone

| Change | Before | After | |
|---|---|---|---|
| `Blank`, for 500 mostly empty columns: packing, and a lookup | 12.1 and 7.4 µs | 5.8 and 3.4 | Kept. Such a lookup still takes three times as long as in 0.2.0 |
| Taking a form's usual size from the chunk that it was learnt from, and room for digits to count up: ids and tags that move on every 50,000 rows | 25.3 bytes in a copy | 19.5 | Kept. The next chunk had outgrown the form already, so its misfits passed for usual |
| Giving that room as soon as a form is outgrown twice: orders with times | 24.5 bytes | 29.2 | Dropped. It is given only when the lessons run short |
| Matching a nightly file by packing its rows with the old codec: digits, and UUIDs | 147 and 252 ns | 90 and 260 | Kept |
| Comparing unpacked cells without branches | 168 ns | 149 | Dropped: within the noise, and wide rows lost |
| Marking separators in a loop of their own, in the hope of vector code: digits, and free text | 40 and 412 ns | 43 and 491 | Dropped |

So the shapes of orders and of mostly empty columns are no longer untuned.

### The nightly file is still slower than a whole one

With 1% of 300M rows changed, on 32 quiet cores and in turn, 0.2.0 took 36.7, 27.1 and 21.2 s. The new rows took 15.4, 14.1 and 13.4, of which 2.9 to 3.3 came after the last byte. That is twice a whole file's time.
It was measured before the matching by packing. In a profile of 15M rows, matching was 45% of the builder's time: a half of it for reading the old rows, and a third for the filters of earlier differences.
At that size, on four busy cores, a warm builder took 8.1 and 9.0 CPU s with that change, 9.1 to 10.6 without it, and 7.2 and 8.4 under 0.2.0.
The store's disk counted 2.1 to 2.3 GB written, as it did under 0.2.0, where the difference is far smaller. That was not traced.

## What is left

- Shards. A shard is a range of stripes, so the packer can seal a frame for each from the same stripes. The catalog and `FileLayer` have tagged fields for it.
- A copy's codecs are on its heap. Their number is bounded by the file's size, but no budget counts them.
- The byte of order goes to every copy, though only a refusal and a rereading of the upload need it.
- A page of a listing reads the catalog first, so it makes two or three requests to the store where it made one.
