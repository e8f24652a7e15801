# An upload in many small parts

## The problem

`bench load --rows 10M --parts 5000 --seed 7` took 57 s, where release 0.1.0 took 28. CPU seconds were serve 62 (13), pointer 182 (127),
store 32 (17), commit 42 (7) and build 96 (67). Counts in the simulation (`SmallPartsTest`) showed two causes:

- Each part became a row file, which every copy fetched, unpacked, hashed and mapped. 81 parts gave a table of 81 files, for good.
- Each part took a round of its table's committer alone, to save its idempotency key. 30 parts that arrived together took 32 packs,
  one after the other. Each round also moves the table's pointer, so every copy and the builder read a new snapshot.

## What was done

1. **Join.** A row file under a sixteenth of the full size isn't staged. At the build, small neighbours are joined by copying their
   packed frames. Their order stays, which the choice among duplicates needs. The 81 parts become at most 6 files.
2. **Share rounds.** A table's waiting `Settle` operations go in one swap. One whose condition names a record that the swap
   changes waits for the next. The 32 packs become at most 9.
3. **One barrier a part**, where there were two. The swap's conditions already guard what the second protected.
4. **No committer without a key.** Nobody can ask for that outcome again. The part's record is swapped directly, still on
   the condition that the upload is open and the token unrevoked. The benchmark's parts have no key; the Java client's do.

## Numbers

The command above, with old and new running at the same time on a machine with 3 to 9 times as many runnable threads as cores. Each
pair ran once. Only the ratios within a pair mean anything, and changes 1 to 3 were not timed apart.

| | Seconds | serve | pointer | store | commit | build |
|---|---|---|---|---|---|---|
| 0.1.0 | 81 | 19 | 162 | 21 | 12 | 80 |
| Changes 1 to 3, which is what parts with keys get | 93 | 33 | 152 | 31 | 37 | 93 |
| 0.1.0 | 154 | 28 | 216 | 32 | 21 | 104 |
| All four | 151 | 38 | 210 | 34 | 24 | 98 |

The wrong guess was that shared rounds would be enough. Eight connections put few parts into a round, and a part still waits for a pack
before its swap.

## Not done

- Parts with keys could skip the first barrier too, and let the committer find the retry. A retry would then be parsed and saved again, and
  a stale mirror could refuse a part for a quota that has been raised.
- The joined rows reach the copies only after the commit. Joining while parts arrive needs their order, which isn't known until then.
- The pointer service is the largest cost in both releases: a barrier and a swap for each part.
