# Hashing keys while rows arrive

A model designed and measured this. It was [later traced and removed](main-job.md).

**Problem.** With packed rows, all of the index was made after the last byte. In the main job on 32 cores that was 2.0 s with 15 threads at 98%, or 95 ns a row, and then 0.4 s of
shipping between the three copies. About eight cores idled while the file arrived.

| Option | Verdict |
|---|---|
| Insert rows as they arrive | The number of lines follows from the number of rows, which isn't known yet. Not built |
| Index the first four fifths early, and the rest apart | Every lookup would probe two indexes, and duplicates would span them. Not built |
| **Unpack and hash the keys early, and only place them late** | Chosen. The index has the same bytes either way, so any hashes may be missing |

Each copy hashes the stripes that it will index itself, for 8 bytes of heap a row, or 12 where rows differ in length. That is bounded by an eighth of the heap, and softly held.

| One thread, 30M rows of digits, a busy machine; ns a row | All at once | Early | Late |
|---|---|---|---|
| Partitions of 0.9M rows, about the main job's | 56 to 58 | 23 to 25 | 36 to 37 |
| Of 0.2M rows | 53 to 54 | 24 | 32 to 33 |

**The main job showed no gain from it.** On a quiet machine of 32 cores, with 10,000 tables, it took 9.3, 8.8 and 9.2 s, and 2.6 to 2.9 s of that came after the last byte, where I had expected 1.7.
The tail had been 2.9 to 3.9 s on that kind of machine, and 2.6 on another, but those runs were not in turn with these. Seven threads for each copy in place of five gave 12.2 (in fresh memory), 9.0 and 9.4 s,
so five stay. Why the tail didn't shrink has not been traced.

**Wrong guesses.** A profile on crowded cores had put hashing at two thirds of the work, and it is two fifths. I also suspected the 7 MB of a partition's lines of missing the caches, but a quarter of that size gains only 4 ns.
Of the late part, testing and filling the slots takes 14 ns, loading the lines 7, and copying and checking blocks and lines 5.

## The way to the copy

A copy's profile at 30M rows had, for a row: sockets 10 ns, writing to a RAM disk 8, mapping 2, and copying and summing in Java 2. So sparing the copies between buffers would gain little.
Most of the writing is fresh pages. Keeping blank files of the largest table's size would spare that at a table's first replace, for twice its memory all day. It was not built.
