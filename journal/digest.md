# A digest of pieces

A model designed, wrote and measured this.

## The problem

0.2.0 named a file by one SHA-256, because [XXH3 could be crafted](bugs/crafted-digests.md). One core hashes 1.1 to 1.3 GB/s, so 8 GB took over 6 s in the step that also cuts the text.
That step still computed XXH3 as well, in case the file was a retry against an outcome of 0.1.0. The command line computed both while it cut a file into parts, and used neither.

## The design

The first 64 MiB are one piece, and each later MiB is another. A file of one piece has its plain SHA-256. A larger one has `pieces-` and the SHA-256 of its pieces' digests.
The prefix tells the kinds apart. A retry against a stored digest is only unzipped, and hashed in that digest's kind. If `same_as` and an outcome differ in kind, the reply is `file_unknown`, and the file decides.

| Option | Verdict |
|---|---|
| Pieces of 1 MiB from the start | Simpler, but every known file and every part of 32 MiB would change its digest, and `sha256sum` would never match. The long first piece costs 55 ms of the serial step |
| Pieces of 64 MiB throughout | Four threads would hold 256 MiB of text |
| One SHA-256 on a thread of its own | Still 6 s |
| A keyed hash, such as GHASH, with a key for each table | Perhaps 4 ns a row in place of 24; not measured. Every client would have to fetch the key first, and a stored outcome would have to keep it. This is the next thing to try for CPU |
| One digest whether a file is whole or in parts | Not possible at the server. Each part has a header of its own, and the command line has rewritten its charset, quotes and comments |
| One definition in code | The Java client is for Java 17 and shares no module with the server, so it has its own. `ClientOnClusterTest` holds the two together |

## What it gained alone

| | Before | After |
|---|---|---|
| The serial step, ns of CPU a row: 30M rows on 4 shared cores, three replaces after the first | 43, 44, 43 | 11, 11, 10 |
| The hashing threads, the same | | 26, 24, 23 |
| Acknowledged there, s. The cores were the limit | 4.5, 4.7, 4.2 | 4.6, 4.2, 3.8 |
| `almanac upload`'s own CPU, ns a row, with its start | 337, 331 | 288, 280 |
| The main job on 32 quiet cores, s. The two columns did not run in turn | 23.5, 15.9, 13.9, 15.7, 14.4 (b63df09d) | 24.4, 12.0, 11.9 (38f72be3) |

The run of 24.4 s met slow fresh memory after its last byte. In all three the file was sent in 9.2 to 9.5 s, since the copies still unpacked it.

## Starting to send at once

- A client hashes a whole file only if its first MiB is the last file's. For a file in one request its length must match too. It then hashes on eight threads.
- `almanac upload` takes [its own fingerprint](reruns.md) while the parts are on their way, unless an unsettled run may have had the same bytes.
- **Left:** a file in parts that differs only after its first MiB is still read through before it is sent. The Java client's one request needs its CRC-32C in a header, so it reads the file first, on up to 16 threads. That took 5 ns of CPU a row.
