# Comparing a nightly file at the holders

A model measured and wrote this. It follows [differences.md](differences.md) and [shards.md](shards.md).

## The problem

With packed blocks a whole file of 300M rows took 8.5 s, and one with 1% changed 11.4 to 15. The sender waited while each builder fetched and indexed the previous file.
Only first nights had been timed, and they were the good case: every row was hashed and sifted through every earlier difference, so each night was slower than the last.

## The roofline

A whole file is parsed and packed too. Beyond that, a comparison must read 10 bytes of each side, check one, and unpack the 1% that differ: about 8 ns a row.
A whole file's index, and its way to a store and three copies, cost about 140.

## Options

Only the last was built.

| Option | Finding |
|---|---|
| The builder keeps the file that it packed last night | No wait, but parts go to any builder, so each needs all of it and its index |
| The builder streams the old frames from the store, and asks the holders only for strays | The copies get no rows, but the store's disk reads them all, and a shuffled file needs a second path |
| Digests of runs of rows first | About 2.6 bytes a row in place of 10, for two round trips and no exactness |
| Compare with the row files alone, and subtract the old differences afterwards | Up to a fifth of the file would be sorted after the last byte |
| **Each stripe of a packed frame goes to one holder** | One path for whole and sharded tables, and no cache on builders |

**The price is traffic.** The packed file, 38% of the CSV, crosses the network once each night, shared among the holders. A builder that had the previous file used to send none of that.
A whole file goes to every store replica and every copy. What the store and the copies keep is as small as before.

Three things make the holder's part cheap:

- **The same codec.** A holder tells which codec the old rows have, and the builder packs with it. Equal rows then have equal bytes, and a stretch is one `Arrays.mismatch`.
  A file that several builders packed has several codecs in turn, so most of its rows are unpacked on both sides. That case was not timed.
- **A bit for each row that a difference may hide.** It need only be a superset, so it comes from the index alone, and can be coarse where memory is short.
- **Many chunks at once.** The path for shards had waited for each frame.

## Figures

40M rows and three copies on four shared cores, where the nodes run without the optimising compiler. One run each.

| | Live, s, on nights 1, 2 and 3 | Parsing and comparing, CPU s |
|---|---|---|
| On the builder, 4eb30f6e | 13.4, 16.3, 21.5 | 10.4 and 4.2 for the index; 22.1; 32.6 |
| At the holders, 290baf64 | 8.6, 9.8, 10.5 | 9.1, 11.1, 12.2 |
| A whole file | 13.1, 10.9 | 8.0, 7.7 |

With that compiler a holder took 19 ns a row over four nights. A quarter of it went to searching the differences, a seventh to the equal stretches, and a tenth to the bits.

## After the last byte

At 300M rows a warm night took 1.2 to 1.6 s: 0.2 for the last chunks and the bitmaps, 0.25 to sort on three threads, 0.4 to 0.6 for the changed rows, 0.2 to name the keys that are gone, and 0.15 to commit.
Now the sort is shared by frames, the keys that are gone are named meanwhile, and changed rows are copied as records, with a lookup only for one that changed before.
A first night lost another 1.1 s in rounds of 50 to 100 keys, which read the new run's files one after another. They now read 16 at once. These four were not timed one by one.

## Wrong guesses

- That a shuffled file would be as before. It took 37 s: each frame's scattered numbers made a bitmap of 4,600 containers, which was sorted, sent and merged. They now travel as they are,
  and join the bitmap a million at a time. A holder still needs 245 ns for such a row.
- That a borrowed codec is only a matter of speed. It holds the old file's common values, and a file that was stored whole after all kept them through a purge. A test of the running system found that.
  Such frames are now packed anew.
- That loading the differences' buckets ahead would halve their search. It went from 23% of the comparison to 20%, and was dropped.

## Left

- Removing a row that an earlier night added has every key of the differences looked up after the last byte, now at the holders. The benchmark's files never do that, and real feeds will.
- The changed rows could be sorted while they arrive, if the file comes in one request.
