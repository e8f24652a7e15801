# Does the code match its libraries?

**Problem.** A test shows what a library did once, not what it may do. After the [adapters' review](adapter-review.md), the
newer code and the client were read against the sources of JDK 25.0.3, Vert.x 5.2.3, Netty 4.2.21, Ratis 3.3.0 and zstd-jni.
Jackson was tried, not read. The AWS SDK is not covered here.

## Bugs

Each was reproduced before its fix.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| **The client could send half a file as a whole one.** `BodyPublishers.ofInputStream` reads ahead outside its error handling. If that read throws an `IOException` while more is being asked for, the body ends normally. `Csv.of(opener)` used it, and so did the command line's upload in one request | A bare JDK server got a complete body in 1 of 200 tries, while the client reported a failure | The failure is unchecked, and every later read repeats it. `Csv` no longer takes a caller's publisher | `streamThatFailedNeverEndsHoweverOftenItIsAskedForMore` |
| **One connection could end a serving node.** Lookups that wait for a version are all answered when it comes, and only their keys were counted | 200 pipelined lookups, each of a 1 MB row 20 times, exhausted a heap of 1 GB | [Large answers are paced](../docs/quotas.md#shared-queues) for each tenant, and a connection holds at most 256 MiB unread | `largeLookupsThatWaitedCannotAllBeAnsweredAtOnceButSmallOnesCan`. The connection's bound was tried once on a cluster, and has no test |
| **An export from a node that froze hung for ever.** No timeout of `java.net.http` covers a body | The test timed out | A waiting read probes the node, as a lengthy call does | `exportFromANodeThatFreezesMidwayFails` |
| **An export over HTTP/1.0 was unsound.** Through a relay it came in chunks, which that protocol lacks. From a builder, by Vert.x's source, it ends when the connection does, so half looks whole | The chunked reply | 400, naming the cure | `exportIsRefusedOverAProtocolInWhichHalfOfItLooksWhole` |

The first pacing of large answers passed its simulated test and failed on a loaded machine: the allowance refilled as fast as
the answers were made, and 2.2 GB of them overflowed the int in which Netty counts a TLS connection's unsent bytes. Lookups are
now charged at the time when they were asked. The same burst then got 7 answers and 193 refusals. Forwarded, it got 5 answers
and 195 times `unavailable`, and both nodes lived.

FastCSV was shipped though only tests use it.

## Checked and found sound

| What | Why it holds | Tried |
|---|---|---|
| Cut uploads | Netty ends no request's body at a close, and Vert.x reports a bad chunk or a reset as a failure | A bad chunk size, a short body, two HTTP/2 resets and a closed HTTP/2 connection, directly and relayed: `halfAFileIsNeverCommittedHoweverItsStreamIsCut` |
| Synced acknowledgements | A follower's reply waits for all earlier appends on any stream. Heartbeats bypass that, but carry no match index | Read |
| Compression | Each frame is unpacked into at most 32 KiB and must give its exact size, so there is no bomb. Frames have no checksum, but the store's seal and the file's own checks cover them | Read |
| Rows outside the heap | Users are counted under the shelves' lock. A shared arena doesn't count against `MaxDirectMemorySize`, so the sorter's budget is its only bound | Read |
| Mapped files | A read after unmapping throws, and is retried. Buckets are checked on a copy, so the bytes checked are the bytes used | Read |
| Files between serving nodes | A name has no dot. A short or changed body fails the checksum, and the store is asked | A 12 MB file over TLS arrived equal; without the nodes' secret, 404 |
| `sync_file_range` | It has a descriptor of its own, so it doesn't use up the write error that the final sync must report | Reasoned from Linux's behaviour since 4.13 |
| RESP in turns | The shared writer is emptied whenever it changes hands, and gathered lookups are answered before any other command | Read |
| The client's retries | The JDK silently repeats only GETs and failed connects. Redirects are off | Read |
| Jackson's limits | Strings of 100 million characters and names of 50,000, against rows of 1 MiB and names of 1 KiB | 20,000 random rows with NULs and astral characters, through JSON and CBOR, and a 70 MiB array of bytes through CBOR |

## Known and left

- Unread replies are bounded for each connection, not for the node, and answers of up to 128 KiB are not paced. Many connections
  that ask for large rows and don't read can still exhaust a serving node's memory.
- `ExitOnOutOfMemoryError` doesn't cover direct memory. Running out of that fails the request or connection that met it.
- The JVM may report a fault in a mapping a little late. Outside the lookup, that closes the RESP connections of one turn.
- A file is sent to another serving node from an event loop that also answers lookups, and blocks it if the file's pages are cold.
- The JDK doesn't close an upload's stream when an attempt is cancelled.
- zstd's library is unpacked at its first use, so a `noexec` temporary folder would show only at the first large upload.
