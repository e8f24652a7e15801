# Clients that send exactly what they were given

**Problem.** The Java client committed a mixture of two files when one was rewritten in place, the remainder of a stream that was
handed over twice, and on Java 17 the start of a stream that once read 0 bytes. Each was reproduced on a running cluster, and each
call reported success. The server had no way to tell, and ignored `Content-Digest` and `Content-MD5` when others sent them.

**Options for telling the server.**

| Option | Verdict |
|---|---|
| A digest in a trailer, summed while sending | The cheapest, and would cover streams. The JDK's client can't send trailers, so it needs another HTTP client. Not built. A declared digest trailer is refused |
| SHA-256 in a header | Serial, and it can't be split over threads. Accepted from others, not sent. Not measured |
| CRC-32C in a header | Chosen. Ranges of a file are summed on up to 16 threads, and the sums joined by one multiplication each |

The header needs a pass over the file before its first byte is sent. `Table.replace` of a 4 GB file in the page cache, to a loopback
sink that discards it, old and new in turn. The machine had a load of 38 on 32 cores, so only the order of size counts:

| | Runs (s) | Of that, the first pass (s) |
|---|---|---|
| 0.1.0: no digest, the JDK's 16 KB buffers | 5.77, 5.02, 4.93 | |
| Now: CRC-32C, 256 KB buffers | 3.95, 3.58, 3.52 | 0.47, 0.17, 0.13 |

So the digest costs about 4%, and the larger buffers win that back several times. A file that is not in the page cache is read from
disk before it is sent rather than while, which was not measured. The command line avoids that for large files: it sums each 32 MiB
part in memory, on the thread that sends it. The server sums a piece on a worker while the parser has it.

**The client's own guards.** The JDK's publishers end a body at a read of 0 bytes, and in a race at one that fails, so `Payload`
replaces them. A file's last piece is sent only if its size, inode and ctime are as they were. A stream can't be read ahead, so it has
no digest. Instead each attempt must repeat the earlier ones' checksum at two places: their first read, and the furthest. Comparing
the streams' identity was the first idea. It misses `() -> new BufferedInputStream(used)`, and refuses a stream that is rightly rewound.

**A proxy's replies.** A header on every reply would tell them best, but 0.1.0's nodes lack it. So each call names a field that its
reply always has, and an error needs a code in Almanac's spelling.

**Arguments.** Checking the locale's name missed one that is named but not installed, and one broken category such as `LC_TIME` makes
Java drop them all. The script now asks `locale charmap`. A replacement character can be a real key, of a row that was garbled
earlier, so it isn't refused outright: that argument is read again from `/proc/self/cmdline`.
