# A review of the code's design

**Question.** Has each file one job, is any logic written twice, and is anything left over from experiments?

**Method.** A model read the main Java source of `format`, `engine`, `server`, `client` and `cli`. Scripts listed repeated
runs of lines, methods that no compiled class calls, and tests without an assertion. The tests and the web page were only
searched, not read. `checker` was left out, since it repeats the product's rules on purpose. Nothing was timed.

The search for repeated lines found little: nearly all its pairs were lists of fields or options. The real repeats were
rules of one to five lines, spelled differently each time, which only reading found.

## Changed

| Found | Now |
|---|---|
| The upload limit was checked in four places with three messages, one of which said GB for GiB. One check couldn't be reached | `Limits.checkUpload` |
| The committer and the recovery each had a cap on a pointer's fresh bytes | `Pointer.to` |
| Whether a header has a schema's columns, three times | `Schema.hasColumns` |
| Whether a table exists, an upload is recorded or a node is draining, and a table's open uploads: two to four times each | `Node.hasTable`, `Upload.isRecorded`, `Upload.of`, `Draining.includes` |
| A table's size, and an inline file's bytes | `Table.bytes`, `FileRef.inlineBytes` |
| Whole writes and syncs, again in backups, copies and the pointer service | `Disk` |
| Trusting a cluster's CA, killing all its nodes, and deleting its folder | `Trust`, `LocalCluster.killAll`, `Folders` |
| A fan-in parameter and `Run.rows`, used only by the compaction experiment | In the experiment |
| Two methods without a caller, an overload of `MappedFiles.open` that the engine never used, a constructor of `Settings` for tests, and a token's salt that could be null | Gone |
| `Footprint` also measured memory, and `Intake` also checked the disks | Moved to their one caller each |
| No test called 23 of the client's upload options and reply fields | A test on a real cluster calls them, and found none wrong |

## Left as it is

- **Five private CRC-32C methods of three lines.** Each is plumbing around the JDK's class, inside a frozen format.
- **The benchmark's own RESP parser and hedging.** It must check answers without an object for each cell, and can use the
  client instead with `--library`.
- **The client's copies of the limits and of `TableName`.** It depends on no other module.
- **Records and cells are decoded in several places** (`KeyedFile`, `MergeCursor`, the sorter, both reply writers). They are hot
  loops, and joining them would need timing.
- **The failover and restart benchmarks begin alike,** and so do two fake stores in tests. Sharing them would save a few lines.
- **`Disk` and `Threads` live in the store's package**, although other packages use them.
- **Names that recur across packages**, such as `Run`, `Slice`, `Catalog` and `Placement`. Each is plain where it stands.
- **`PeerNetwork`'s constructor without TLS and a few counters** are there only for tests.

## The second review

**Method.** A model read what had changed in the main source of `engine`, `server`, `client` and `cli` since commit 156b011, and most
of the checker's new faults. The same scripts listed repeated lines and names that nothing uses. All 15 pairs that they found were
alike only in shape, mostly lists of fields, and no method or setting had been left without a use. Nothing was timed.

| Found | Now |
|---|---|
| An upload's opening and end had grown to half of `TableOperations` | `UploadOperations`. What both need is in `Draft` and `DraftPlacement` |
| Placement, with its changes since a revision, was most of `NodeRoutes` | `PlacementRoutes` |
| `Calls` caught what it had just thrown, beside the catch that every handler has | One catch |
| Packs and barriers each spelled out a wait for a moment | `Node.sleepUntil` |
| The leader and a follower answered the feed in two branches that repeated each other | `PointerEndpoint.sendChanges` |
| `LayerReader` tested one condition twice, and S3's ranged get was a lambda within a lambda | Once; a method |

These were left, since their files were still changing:

- **`pointer/Member` has 400 lines and a second job:** keeping the list of pointer nodes and their addresses.
- **`CopyFolder` both loads files and offers them to neighbours.** Offering could go with `PackedFiles`, whose name suggests a
  committer's packs although it means compressed.
- **A compressed file's table is read in two steps in two places,** `CompressingStore` and `UnpackedReads`. One waits and one doesn't.
- **`store.Turns` and the engine's `Permits` are the same idea,** one for threads and futures, and one for tasks.
- **The benchmark repeats the client's easing of a node that has come back,** as it does its hedging.
- **The checker passes `--force` when it replaces a node of several roles,** for a refusal that the commands no longer make.

**The upload path was tried again** on a running cluster, since small files now take one swap and large ones are copied off the event
loop. A file of 600 bytes and one of 0.9 MB were each sent in 68 forms, with the same results: 22 gave the same table, 39 with other cells were
stored as written, and 7 were refused. A file of 5 MB gave the same table in 12 forms, and was refused in an undeclared windows-1252.
