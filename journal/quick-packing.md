# Packing without matches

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

Like a stored frame, it has no checksum of its own. The digest of a file or a part is of the plain bytes, so it also checks the coder. `ZstdFramesTest` has the library unpack 1,500 drawn pieces.

## Which piece gets which

**A wrong guess:** code a piece whenever others wait for a packer. A connection takes its pieces in bursts, so most pieces were only coded while half of the sender's cores idled. On a slow link that would cost a quarter more time.

Now the packers seek matches while they have worked for under half of the last moments (`SpareTime`). So a slow link gets level 1 as before, and a fast one a mixture.
Time that is spent on matches no longer counts as a sign that the packers set the pace. That also ends the trials of plain bytes that had the sender send 3.7 to 4.5 GB where 3.3 would do.
