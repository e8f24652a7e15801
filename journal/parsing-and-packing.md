# Parsing and packing in fewer instructions

A model measured and wrote this. It follows [the packed blocks](blocks.md) and [the intake](intake.md).

**Problem.** Parsing and packing took a third of the main job's CPU time, and twice as much for host names, free text or 50 columns. The aim was to halve them. **That is missed:** see the table.

`experiments/intake/Packs.java` times the product's classes. The figures are from one virtual core of an EPYC at 3.6 GHz, whose speed swung by half with its sibling's load. So old and new ran
in turn in one process on one core, and the ratios are medians of such pairs. Old is 4eb30f6e.

The first five are the benchmark's styles. The others are from `experiments/blocks`, and only the symbols' sample and the check of UTF-8 were chosen with any of them in view. Each pair is old / new.

| Rows | Stored, bytes | Parsing, ns | Packing, ns | Times as fast |
|---|---|---|---|---|
| Digits | 11.4 / 11.4 | 20 / 11 | 34 / 28 | 1.34 |
| UUID keys | 21.7 / 21.7 | 26 / 15 | 43 / 40 | 1.32 |
| Host names | 30.6 / 30.3 | 46 / 35 | 277 / 212 | 1.29 |
| Free text | 76.4 / 76.3 | 194 / 142 | 535 / 418 | 1.37 |
| 50 columns | 87.9 / 87.9 | 300 / 213 | 1166 / 905 | 1.32 |
| Other host names | 28.2 / 27.9 | 44 / 33 | 166 / 136 | 1.28 |
| English | 130.7 / 130.8 | 235 / 189 | 1266 / 833 | 1.45 |
| 50 other columns | 138.2 / 138.1 | 307 / 224 | 1292 / 934 | 1.47 |
| Orders | 17.6 / 17.6 | 40 / 27 | 144 / 119 | 1.24 |
| Email addresses | 20.2 / 20.1 | 39 / 36 | 226 / 188 | 1.18 |
| IP ranges | 24.5 / 24.5 | 53 / 36 | 212 / 164 | 1.32 |
| URLs and quoted JSON | 35.0 / 34.6 | 246 / 203 | 365 / 275 | 1.28 |
| Tokens | 66.7 / 66.7 | 54 / 32 | 113 / 84 | 1.17 |
| Chinese text | 70.1 / 69.3 | 200 / 195 | 403 / 297 | 1.23 |
| 500 mostly empty columns | 238.6 / 238.5 | 1660 / 1201 | 2711 / 2889 | 1.06 |

## The roofline

That core does 10 to 15 simple operations a nanosecond. By the compiled loops, a row of digits now takes roughly 300 instructions, so the count bounds it and memory doesn't.
The 15 ns of [the earlier roofline](main-job.md) allow about 170. Java checks the bounds of every load whose offset comes from data, and has no gather, so each cell is touched by scalar code four times: to note
its bounds, to take its column in hand, to load it, and to squeeze it or look it up. No loop has over a sixth of the time. In text, finding symbols has a third.

## Each change

| Change | Gain |
|---|---|
| Separators are marked for 32 KiB at a time, in a loop that stores whole words. Only then does the compiler make vector code of it | Parsing digits: 1.23 times |
| A table by a line's first byte spares most lines the checks of their key | Together 1.5 to 1.65 times |
| Quoted cells stay on the quick path, and their quotes' places are kept for undoing them | Parsing free text: 1.15 times, and with the places 1.35 to 1.5 |
| A dictionary is a perfect hash, with one word for short cells | With the next two, packing 50 columns: 1.5 times. Not timed alone |
| A wide batch and a column's table are read once in order before they are read at random | Taking columns in hand, with that reading, fell from 22% of the time to 12% |
| A symbol takes one load, and four stretches of text stay in registers | Packing host names and free text: 1.4 times |
| Symbols are learnt from 48 KiB in seven rounds, not 32 in six | Gives back the 0.3 to 0.8% of bytes that the new slots had cost |

The step that finds a symbol, alone, in ns:

| | 3 stretches | 4 | 6 |
|---|---|---|---|
| A slot gives a code, which gives the word, the mask and the length | 4.2 | 4.1 | 5.0 |
| The same in one array of bytes | 4.9 | 5.1 | 4.9 |
| A slot gives the word, and the rest from a second array | 3.9 | 3.5 | 4.1 |
| **The rest is in the 12 bits of the word that the slot vouches for** | 3.7 | **3.3** | 3.6 |

The product's step has one load more than that, which saves 64 KiB for each column.

## Wrong guesses

- **More stretches hide more latency.** With six, the compiler kept the arrays in vector registers, and a step had eight moves more. Host names gained nothing.
- **A sum is vectorised.** Java 25 leaves a bare sum or `or` scalar. Ours now mask their terms.
- **Smaller batches suit wide rows.** At 24 and 48 KiB packing was slower than before, since each vector loop has a scalar start and end.
- **A small table of slots stays in the cache.** It halved the symbols' share for 50 columns, and cost host names and free text most of their gain.
- **Packing rows while their text is in the cache would pay.** Chunks of 512 KiB took 35 and 33 ns, and those of 4 MiB 30 and 38. So it was not built.
- `-XX:-UseFPUForSpilling` showed nothing.
- The perfect hash first gave the empty cell a hash of 0, which no multiplier moves. `CodersTest` found that.

The Vector API was not tried. It is still incubating, and would run as plain objects on crowded machines, whose nodes have only the first compiler.

## Each format by each way

`experiments/intake/ways.py` makes a new table, on a small cluster that shares three cores with the sender. Each cell is the median of three in seconds, at 81e75a2e and then for 0.2.0, which had three pointer nodes to its one.
The two ran one after the other and not in turn, and the first row also warmed the nodes. So only large differences count.

| 4M rows | curl | `almanac upload` | The Java client |
|---|---|---|---|
| CSV | 1.1 / 1.5 | 3.4 / 6.1 | 1.3 / 1.7 |
| gzip | 1.0 / 1.3 | 3.8 / 5.0 | 0.9 / 1.2 |
| zstd | 0.7 / 0.9 | 3.8 / 5.5 | 0.8 / 0.9 |
| Parquet | 1.3 / 1.9 | 2.8 / 3.6 | 1.1 / 1.5 |
| JSON Lines | 0.9 / 1.3 | 2.8 / 4.4 | 1.3 / 1.6 |
| 1,000 rows of any | 0.06 to 0.11 / 0.05 to 0.09 | 1.3 to 1.5 / 1.7 to 2.1 | 0.03 to 0.05 / 0.04 to 0.06 |

The worst gap at these sizes is the command line's cold start. Java's cache of linked classes took a small upload from 1.36 s to 0.92, and an archive of classes to 0.95. Neither was built:
the cache takes 6 s and 38 MB to make, in some folder of the user's, and closes a third of the gap.

On the builder Parquet cost most, since typed values became strings first, and then JSON Lines.

| Change | Reading a row, ns, in turn |
|---|---|
| Parquet's numbers and times are written straight into the row, eight digits at a time. Its rows had a long, a double and a string | 324 to 243; 1.2 times in pairs |
| A JSON object is compared with the one before it between its values, and copied once | 86 to 64 |

## The other styles beside 0.2.0

**The target of 1.7 times for 8 GB under the load was not measured.** `experiments/intake/styles` drives either release for it.

These are new tables of 200 MB by curl, at 2ec2d1d6, with one copy and no load, on three cores for everything. They are seconds until acknowledged, which leaves out most of what packed rows save the copies.
Each is the median of three uploads to a fresh cluster, and the releases ran in turn.

| | Now | 0.2.0 |
|---|---|---|
| UUID keys | 1.6, 2.0, 2.0 | 2.5, 2.0, 2.1 |
| Host names | 1.9, 2.4, 2.6 | 1.5, 1.5, 1.7 |
| Free text | 1.7, 1.5, 1.3 | 1.6, 1.3, 1.4 |
| 50 columns | 1.3, 2.5, 1.4 | 2.0, 1.7, 1.4 |

So there three styles are level, and host names are slower. They were each cluster's first text, so compiling the coder may be part of that. It was not traced.

## Left

- Keys of several columns, of any case or of ranges are read a row at a time, as are cells with line breaks.
