# Packing without matches

**This was taken back, since it made no upload faster.** [The patch](../experiments/intake/huffman-only.patch) applies to a787ab65.

A model measured and wrote this. It follows [the uploader's link](uploaders-link.md).

**Problem.** [On separate machines](where-the-time-goes-on-many-machines.md#what-stands-in-the-way), the sender's eight cores need 8.1 s for 300 million rows, where its link needs 4.6. zstd takes 36 of those 65 core-seconds.
Its only other way was plain bytes, which are two and a half times as many.

## Where zstd's time goes

Rows of digits gain most from the Huffman code, and the search for matches takes most of the time. These are pieces of 256 KiB on one core of a busy Xeon, as the best of three passes over 50 MB. The library was called directly.

| Size, and ns to pack a byte | Digits | UUIDs | Host names | Text |
|---|---|---|---|---|
| Level 1, as before | 40%, 3.8 | 49%, 3.0 | 42%, 4.1 | 50%, 5.9 |
| The same with a hash table of 64 entries | 40%, 3.4 | 50%, 2.5 | 60%, 2.1 | 59%, 1.9 |
| Level -5, which drops the Huffman code | 77%, 1.9 | 89%, 1.5 | 63%, 3.1 | 70%, 3.3 |
| Level -4, with the code forced on | 42%, 2.1 | 51%, 2.4 | 47%, 3.1 | 55%, 3.8 |
| **Only the code** | 51%, 1.0 | 55%, 1.1 | 61%, 1.0 | 59%, 1.6 |

The last also unpacks in half the time: 0.5 ns for a byte of digits, against 1.1. That relieves the builders.

## The options

| Option | |
|---|---|
| Ask zstd-jni for it | It has no setter for `literalCompressionMode`, and its negative levels turn the code off. Rows of one width defeat any blinding of the search, since a repeated offset matches in each |
| Call libzstd by the foreign function API | The fastest. But the client runs on Java 17, its jar is shaded without versioned classes, and applications bring other builds of zstd-jni |
| **Write such frames in Java** (`HuffmanCode`, `HuffmanWeights`) | Chosen. They are plain zstd, so no node changes, and 0.4.0 reads them |

Side by side on one busy core, it took 2.0 ns for a byte of digits against level 1's 4.0, and 2.6 to 2.8 against 6.0 to 6.3 for host names and text. A third of that is counting.
So it takes twice the library's time for the same work. Reading four bytes at once, without checks of bounds, gained under 5% and was dropped. A table of pairs might gain a quarter, and was not tried.

Like a stored frame, it has no checksum of its own. The digest of a file or a part is of the plain bytes, so it also checks the coder. A stream has no digest. At first its pieces were coded too, and a reader, which is a model, saw that damage on the way would then go unnoticed. So streams always get the library's frames. `ZstdFramesTest` has the library unpack 1,500 drawn pieces.

## Which piece gets which

**A wrong guess:** code a piece whenever others wait for a packer. A connection takes its pieces in bursts, so most pieces were only coded while half of the sender's cores idled. On a slow link that would cost a quarter more time.

Then the packers sought matches while they had worked for under half of the last moments (`SpareTime`). So a slow link gets level 1 as before, and a fast one a mixture.
Time that is spent on matches no longer counts as a sign that the packers set the pace.

## What it gained

Another model sent 300 million rows under the load, from eight cores to 40 machines, with the old and the new sender in turn. It did so on two sets of machines.

| | Live, s: old | New | The sender's core-seconds: old | New | GB sent: old | New |
|---|---|---|---|---|---|---|
| The first set | 12.6, 11.0, 14.8 | 12.6, 13.7, 13.3 | 57, 52, 72 | 58, 65, 72 | 3.9 to 4.2 | 4.9 to 5.2 |
| The second | 15.2 as the cluster's first, 13.0, 11.7, 11.5, 11.0, 11.8 | 11.8, 11.2, 10.0, 10.6, 10.9, 11.7 | 50 at the median | 45 | 4.06 | 4.06 |

**So it gained about 0.7 s on one set, and lost as much on the other.** In one profile of each, the packers took 24 core-seconds against 33, so the coder does its part.

**Another wrong guess:** that this would end the trials of plain bytes. On the first set the sender's cores stayed full, and it sent 5 GB, which is more than the code alone would give.
Reading, sending and compiling took more than the other half of its cores, so the packers still spent time on matches that was not spare.

## The question for one more borrowing

Does the code pay once the sender stops trying plain bytes, or spends less of its time on matches? That takes a real link and a sender of eight cores, but no load, and only one serving node.

Thirteen machines with 58 cores took 300 million rows again and again, from each sender in turn. Each cell has three runs, after one of each build that had no archive of classes.

| Sender | Acknowledged, s | Core-seconds | GB on its link |
|---|---|---|---|
| As before | 15.1, 14.1, 15.5 | 62, 60, 66 | 4.1, 4.0, 4.6 |
| Matches for half of the time | 15.1, 24.5, 14.4 | 66, 81, 56 | 4.9, 5.6, 4.5 |
| The same, and busy packers cause no trial of plain bytes | 17.2, 19.7, 14.4 | 75, 78, 62 | 5.1, 5.1, 4.8 |
| That, with matches for a quarter of the time | 17.5, 14.1, 14.8 | 72, 65, 68 | 5.2, 4.7, 4.9 |
| That, with no matches | 16.1, 14.4, 15.8 | 68, 63, 66 | 4.9, 4.6, 5.4 |

**It doesn't pay.** Even with no matches the sender saved no processor time, and its link carried 0.5 to 1.3 GB more than the code's 4.1. Why is not traced. Parts that are sent twice and resent segments are the suspects, and would cost the old sender too.
Of three sets of machines it gained on one. That doesn't justify 300 lines of a coder of our own, which had [let damage through](bugs/coded-stream-had-no-checksum.md) once already.
Whoever tries again should first count what the link carries beyond the frames, and profile a sender on such a machine.
