# Does the code match its libraries?

**Problem.** A test shows what a library did once, not what it may do. After the [adapters' review](adapter-review.md), the
newer code and the client were read against the sources of JDK 25.0.3, Vert.x 5.2.3, Netty 4.2.21, Ratis 3.3.0 and zstd-jni.
Jackson was tried, not read. The AWS SDK is not covered here.

## Bugs

Each was reproduced before its fix.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| **The client could send half a file as a whole one.** `BodyPublishers.ofInputStream` reads ahead outside its error handling. If that read throws an `IOException` while more is being asked for, the body ends normally. `Csv.of(opener)` used it, and so did the command line's upload in one request | A bare JDK server got a complete body in 1 of 200 tries, while the client reported a failure | The failure is unchecked, and every later read repeats it. `Csv` no longer takes a caller's publisher | `streamThatFailedNeverEndsHoweverOftenItIsAskedForMore` |
| **One connection could end a serving node.** Lookups that wait for a version are all answered when it comes, and only their keys were counted | 200 pipelined lookups, each of a 1 MB row 20 times, exhausted a heap of 1 GB | Large answers are paced for each tenant, and a connection holds at most 256 MiB unread | `largeLookupsThatWaitedCannotAllBeAnsweredAtOnceButSmallOnesCan`. The connection's bound was tried once on a cluster, and has no test |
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

## Second reading: live member changes, small uploads, the trash and planned stops

The changes from 156b011 to bad62dc were read in the same way. Ratis and Vert.x were read as source. For the AWS SDK and Netty's
handlers no source was at hand, so they were tried.

### Bugs

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| **Growth from one pointer member could lose acknowledged swaps.** A live change keeps the era. The first machine, restored with its old disk and its old cluster.json, founded the next era alone. Once its file was corrected, it had the most advanced log, and a cold start took its map. Before changes were live, growth was a cold start, whose empty disks raised the era by 2³² | The swap made after the growth was gone | That one step is a cold start again. It took about 2 s on a loaded machine | `machineRestoredFromWhenItWasTheOnlyMemberTakesNoSwapWithIt` |
| **A leader's restart could leave a change stuck.** A Ratis server that starts with no peers refuses every vote until an append says that it has caught up. If the joint configuration reached the others first, three of four members ran, so no cold start came, and only two could vote | By Ratis's source only | Such a newcomer doesn't count as one that may still vote | `CensusTest` has the rule. The moment itself was not reproduced |

### Checked and found sound

| What | Why it holds | Tried |
|---|---|---|
| Changes that are interrupted | Majorities one step apart meet, and a member that restarts still needs a barrier. An image is refused between two lists. Configuration entries replay as empty ones | 449 seeded changes between 3 and 5 members, under 88,000 swaps. Within 0.5 s of each, the leader, another member or all of them restarted, often with one disk wiped, or the leaver stopped. Half purged their logs every 8 KiB. None was lost, and no change took 8 s. There were no partitions, and stops were clean |
| An earlier pointer folder | Only what travels has changed | A cluster written by 156b011 opened, and grew from one member to three |
| The feed from followers | They apply only committed entries, answer only for the leader's group, and never with a revision below the reader's | Read |
| Entries larger than the log's preallocation | Ratis then allocates the entry's own size | Read |
| A small upload in one swap | The committer reads the key's outcome and the upload's own first, keeps the base of an attempt that was cut, and leaves every refusal to the long way. The table's default is a condition of the swap | Read |
| Rebasing during the build | It is an ordinary round, begun earlier. A slice waits for all of its files, and a failed round is dropped whole | Read |
| Files that are written over | A file enters the trash only when no mapping is left. One that a crash leaves under a new name with its old bytes fails the snapshot's checksum. Store nodes reuse none | Read |
| A file cut short while it is sent | We expected Netty's `ChunkedNioFile` to spin at an early end. In 4.2.21 it throws | Over TLS, the connection closed and the event loop went on |
| S3 replies that are refused unread | We expected each to use up a pooled connection | Nine in a row on a pool of one; `repliesThatAreCutUseUpNoConnections` has three |
| Chunks lent past Vert.x | Each is released by the copy or by the failure, and none is taken from a pipelined request | Read |

### Known and left

- A cold start trusts cluster.json, since the disk doesn't record the voters. An edit by hand that replaces two of three members at
  once can make two groups. The commands change one at a time, and the docs ask the same.
- A machine restored with a cluster.json that lists only itself still leads a group of its own until the file is corrected. Writes
  that reach it meanwhile are lost.
- If the leader dies for good before it has told a newcomer that it is in, the others wait until it is back or unlisted.
- Ratis treats a voter whose appender it has restarted as not caught up, and drops such appenders when a newcomer's staging
  fails. That voter would then get no entries until the next election. Read, not seen.
- While cluster.json is being handed out, a node that must find the leader again can't, if its own file doesn't list that member.
- A small file's base is chosen after the file has been read, by the swap that commits it.
- A planned stop doesn't wait for exports that are streaming. They end as cut.
