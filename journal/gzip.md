# One gzip member on many cores

A model measured and wrote this.

**Problem.** zlib inflated in an upload's serial step, so a gzip file of 8 GB took about 30 s where the plain file took 6 to send. Exports often come as one such member.

## The roofline

Nanoseconds for a byte of output, on one virtual core of an EPYC at 3.6 GHz whose siblings were busy. Each file has about 100 MB of the benchmark's rows, zipped by `gzip` at its default.
The libraries are single runs of their programs' `-t`, and the last three rows the best of several in turn.

| | Digits | Host names | Free text | 8 GB of digits |
|---|---|---|---|---|
| ISA-L, in assembly | 1.4 | 1.5 | 2.0 | 12 s |
| libdeflate 1.14, which doesn't stream | 3.1 | 2.5 | 2.8 | 25 s |
| The JDK's zlib | 3.4 | 3.8 | 4.3 | 27 s |
| Ours, on one thread | 3.3 | 3.1 | 3.6 | 26 s |
| Ours, on three cores that also take the output | 1.5 | 1.4 | 1.7 | 12 s |

So no serial decoder gets near 6 s. The time goes to branches that can't be predicted: a byte or a copy, about every third byte.

## The options

| Option | Finding |
|---|---|
| A thread that only inflates | Cutting is a tenth of the step, so 27 s would be left |
| ISA-L | 12 s at best, and we found no well-kept binding for Java |
| Members side by side | `gzip` and `pigz` write one |
| zlib from a guessed block, two or three times over with telling dictionaries | Not built. It doubles the CPU time at least, and `Inflater` can't say where a block ends, so a guess couldn't be proved |
| **A decoder of our own, with symbols of 16 bits for the unknown window** | Chosen, after pugz and rapidgzip. It is the only decoder, so small files and errors take the same path |

A guess counts only when the decoder that started at the first byte arrives at exactly that bit, between two blocks, and the guess copied from no further back than its member's start. So a wrong guess costs only time.
The CRC is summed in order as before. `GzipStreamTest` compares damaged data with zlib, byte for byte up to the flaw.

Of the helping threads' time, 74% goes to decoding, 11% to resolving the symbols, 6% to the search for a block and 4% to headers.
rapidgzip goes back to plain bytes once the window has no unknown symbol. We didn't build that, since in rows a string such as `,team` is copied from copy to copy for ever.

Taking a second literal from the same load, with one loop for all copies, moved it from level with zlib to 5 to 18% ahead. Keeping the loop out of its caller by a compiler flag gave 6% more, within the noise.

## The result, and its price

From gzip to packed frames on three cores, in turn, a row of digits took 63 ns where it had taken 110, with no more CPU time. On 32 cores, 8 GB [later took 6.4 s](senders.md#each-way-at-size).

| Other data, ns a byte | zlib | Ours alone | On three cores |
|---|---|---|---|
| Mostly empty columns, by `gzip -1` | 2.2 | 1.9 | 1.0 |
| JSON Lines, by `pigz` | 2.0 | 2.2 | 1.0 |
| Rows that swell over 40 times, which get no help | 0.34 | 0.74 | 0.75 |
| Stored blocks, by `pigz -0` | 0.1 | 1.0 | 1.7 |

The last two are slower than before. Stored blocks took 8 ns until the search was bounded to a range's first 128 KiB. One later, shorter run of digits had ours alone at 4.1 and zlib at 3.0, so on one thread count them as level.
