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

## The second round

| Change | Why | Gain alone, with 20M rows on three busy cores |
|---|---|---|
| The call codes its own bytes | A node codes its heavy calls one at a time. All of the file went through that, in four copies | It spares the builder 11 ns a row of serial work, and 14 more for a shuffled file, by its profile |
| A heavy call's body is gathered in one array | Vert.x copied it three times on a loop that answers lookups | None that the noise let through |
| A file in one request sorts its new rows as they come, and keeps its bitmaps in memory | Both followed the last byte | With 1.4M new rows, 0.24 to 0.61 s became 0.04 to 0.06 |
| The rows that earlier nights added are listed while the file arrives | Removing one had every key of the differences looked up after the last byte | With 2.8M keys, 1.2 s became 0.13 for a paced file. At full speed the list wasn't ready, and it gained nothing. It costs about 0.3 µs a key at the holders, even if no such row goes |
| Rows that a difference may hide are looked up as a lookup's are, in passes | One at a time, they were 30% of the comparison | Under 5% of a holder's time |
| A shuffled row is compared as bytes | Unpacking both sides was a quarter of its time | Not timed alone |

At 300M rows, 592e2386 took 11.4, 9.8 and 7.9 s on three nights, of which the later two removed what the last had added. The host took 3 to 4 cores throughout. **The second after the last byte is missed.**

| Stage | Roofline | Night 1, s | Night 2 | Night 3 | What bounds it |
|---|---|---|---|---|---|
| The file arrives | That of a whole one. The holders need 2.4 CPU s | 8.7 | 8.1 | 6.7 | The sender and the host. On night 3 the holders took 19 CPU s, and nine cores idled |
| The last chunks and the bitmaps | 0.03 s | 0.30 | 0.26 | 0.22 | Half is what the socket and the parser still held |
| The run is sorted, sealed and saved | 100 MB: 0.05 s on 16 threads, and 0.1 for the disk | 0.85 | 0.73 | 0.33 | Probably cold code at first |
| The keys that are gone | 0.02 s | 0.14 | 0.47 | 0.50 | The list was probably not ready. It now takes four slices at once, and is sifted by hashes |
| The copies fetch the run | It overlaps the saving | 0.31 | 0 | 0.01 | Probably cold code |
| The rounds and the commit | 0.1 s | 1.05 | 0.22 | 0.18 | The same, and syncs |

## Why the checker saw no differences

Its report listed only nightly files that were stored whole, and it was feared that the comparison had stopped working. It had not, but several things hid it:

- The report counted differences among all "replaces with their changes counted". They now have their own line.
- The table got another number of shards after its first file and then every minute, and such a file is stored whole. On a few cores only a file or two commits in a minute. Now one night in twelve does that.
- Three in four of the files that were held for a fault were unlike the last on purpose. Now half are.
- **The product** gave up on a file's first sample after a second, and took the next only after 32 MB, which is more than a small file's difference has room for. Chunks that passed during a slow sample
  used that room up too. A sample is now asked for again with more patience, and those chunks wait for it. The builder logs why a file is stored whole.

With `--only-nightly`, 37 faults in mid-stream and in folds then met 40 differences, 51 whole files and 14 merges, and no answer or count was wrong. `RECOVERY` failed at the last fault, by my mistake:
I had changed the checkout, so two killed builders spent three minutes building it before they started. A second run, from a checkout that stayed as it was, broke no promise in 15 faults, over 21 differences and 20 whole files.

## In turn with plain replaces

20M rows sent by curl, with one copy and no load, all on three cores. Time there follows CPU time.

| Case | Pairs | A plain one, s | Times as long: median, and range | Target |
|---|---|---|---|---|
| A merge of 1,000 rows each second, so one or two in all | 5 | 1.3 to 2.2 | 1.04; 0.93 to 1.18 | 1.25 |
| Two typed columns and `max_removed_percent` of 5, with 1% removed every other time | 8 | 1.5 to 2.1 | **1.12**; 1.05 to 1.29 | 1.1 |
| The same with 4% removed and added | 5 | 1.3 to 2.2 | **1.24**; 1.22 to 1.37 | 1.1 |
| Shuffled, with 1% changed and then with none | 2, after one plain | 1.4 | **3.5**; 3.4 to 3.6 | 1 |

The holder took 310 to 320 ns for a shuffled row. Before the second round it took 440, on a busier machine.

## The third round

Three nights at 300M rows under the load, each after three plain replaces on the same machine.

| | Plain, s | Nights, s | After the last byte, s | The holders' CPU s on night 3 |
|---|---|---|---|---|
| e1756b99, a quiet host | 7.1, 5.8, 5.4 | 8.7, 6.8, 6.4 | 1.80, 1.31, 0.93 | 22, and 2.8 after it |
| 6a41e30b. The host took one or two cores from the plain ones, and two or three from the nights | 8.2, 7.5, 6.8 | 9.8, 9.0, 7.7 | 1.72, 1.23, 0.89 | 25, and 0.7 |

**Both targets are missed, and the ratio stayed at 1.2.** The second run had niced threads, which were [dropped](aged-tables.md#the-trace).

| Change | Gain alone |
|---|---|
| Earlier nights' keys are listed in batches, and those that are gone are written beside the new rows | That stage fell from 0.3 s to 0.02 |
| Making the run is practised while the file arrives | None seen. That stage took 0.59, 0.59 and 0.29 s before, and 0.58, 0.71 and 0.45 after, with the keys that are gone beside it |
| A hidden row's bits take one pass over the index, and their words are loaded together | 375 to 270 ns a key |
| A part isn't copied at the holder, its stripes' first rows are searched together, and its bitmap is built from runs | Not timed apart. With the bits, night 9 fell from 138 to 113 ns a row on one thread, and night 1 stayed at 11 |
| The holders do a small round too, if the file has large differences | 0.22 s became 0.06, on four busy cores. At 300M rows it was 0.05 before |

| Stage, night 3 | Roofline | Taken | What bounds it |
|---|---|---|---|
| The file arrives | That of a whole one, 4.4 s | 5.4 s | The cores. The holders take 22 CPU s, where storing and fetching a whole file take 13 |
| Of that, the equal rows | 11 ns a row alone, or 3.3 CPU s | 11 CPU s, as on night 1 | Cores that share their units and caches |
| Of that, the 6M rows of earlier nights | 1.3 µs each alone, or 8 CPU s | 11 CPU s | About ten cache misses each |
| The last chunks and the bitmaps | 0.03 s | 0.11 s | One thread |
| The run | 0.15 s | 0.29 to 0.45 s | 2.2 CPU s, packing and syncs |
| The rounds and the commit | 0.1 s | 0.15 s | Syncs |

Keeping the differences' rows on the heap, in the order of the file, would by my sums save a quarter of an earlier row's cost, for 32 MB a night on each holder. It was not built, since heap is what delays lookups.

Two defaults bound the bad cases instead, for files of over 8 million rows of under 64 bytes:

- **They are folded sooner,** at 9% of the benchmark's rows in place of 16%. Each night adds 5 CPU s to all later ones. The price is that the file is written nearly twice as often. No whole cycle was timed.
- **One in another order is stored whole,** which the numbers of the sample's rows tell. It then takes a plain replace's path, and was not timed beside one. The price is its bytes, and the counts of changes in its reply.

**Wrong guess:** that this suits every shuffled file. An unchanged one must still be found to be a repeat, and doing that after the last byte took 15 to 22 s for 20M rows on four busy cores. So a file is stored whole only if a sample of 4,096 rows has a change.

## Left

- The last night before a fold costs the holders about 50 CPU s at 300M rows, by these figures, so it is well slower than a whole file.
- A shuffled file with hardly any change, or one that is in order only at first, still costs a holder a lookup for each row.
- Nights in shards were not timed again at full size.
- A repeated row leaves only its number, so its cells are those that its key had at some moment of the upload. Another row of that key is now set against the key's row in each file since the base, for 100 such keys.
  A merge that changed the row from one of the two to the other still hid the `duplicate_key`. That was [fixed later](bugs/duplicate-behind-a-merge.md).
