# The first fixes after 0.4.0

Models did all of this: the fixes, the testing and this page. Each bug has its own file in [bugs/](bugs). This page has what they don't: who tested what, what the fixes cost together, and the leads that nobody has tried.

## The main job

`bin/almanac bench replace --copies-dir /dev/shm --sample 2k --duration 20`, in turn, on a 32-core machine that ran nothing else. 990e6e21 has most of the fixes, but not the mends that followed their testing.

| | 23e23281 | 990e6e21 |
|---|---|---|
| Live, s | 5.05, 5.10, 5.35 | 4.79, 5.36, 5.33 |
| Lookups' worst p99, ms | 1.73, 2.13, 3.01 | 1.83, 2.16, 2.02 |
| Edits visible, worst p99, ms | 47, 34, 36 | 29, 39, 33 |

No difference shows. Every run held all guards, and checked about 32.7 million answers, of which none was wrong or lost.

That job replaces nearly every row. These costs lie elsewhere, and none was timed:

- A nightly difference or a repeat [reads the previous file whole](bugs/commits-on-lost-files.md), and a merge sometimes does.
- An export [is hashed, and ends with a swap](known-files.md).
- An edit on a bucket [waits for three calls](bugs/oper4-1.md).
- The Java client has a watchdog, and makes three more small objects for each call.

## Independent testing

The testers had the code, the promises and the known bugs, and worked on real processes. Each had four cores of a shared machine. The first three ran far more threads than that, at a load average of 60 to 170, so they judged no promise of time, and may have missed races.

| Part | What held | Finds |
|---|---|---|
| The core | Racing writes on 31 tables with 44 faults. 211,178 edits while members were replaced, with 40 faults. Three power cuts under 1,222 dormant copies | test-core-1 to 3 |
| Clients | 56,441 edits, 478,934 queries and 294 followed exports, with remote zones, shards and 13 faults. 24 failures took over 3 s, untraced | test-clients-1 to 3 |
| The operator's tools | Two rolls from 0.4.0, back, forward and through `--finish`. `remove --lost`, killed backups and `give-up`. A recovered cluster matched its original on 80 tables | test-oper-1 to 3 |
| Reading for races | [No second shared buffer](reused-memory.md) | read-races-1 |

Further testers then tried to break the fixes. They found 20 bugs, and ten of those had come with a fix.

| Fixes of | What held | Finds |
|---|---|---|
| Floors and forced starts | 732 drops, 84 pauses and 5 kills with no node going back. A roll from 0.4.0 and back with three forced starts at level 6 | try-versions-1 to 3 |
| Reruns and sync | The first scripts, and 0.4.0's state files | try-reruns-1 to 7 |
| Merges and undo | 877 random stories, 175 of them across a roll, the way back and `--finish` | try-merges-1 to 6 |
| The client, the buffer and waiting edits | 2,132 moves to the followers' thread. 1.8 million answers across 16 exhausted heaps and 4 kills. No put over 1.2 s beside 1,500 waiting patches a second | try-client-1 to 4 |

Not all of those 20 are mended, as their files say, and the mends had no tester. The fixes of stores, inputs, the page, backups, erasures and quotas got theirs late, and this page has only their first finds: [try-inputs-1 to 4](bugs/gaps-in-the-fixes-of-inputs.md), [try-stores-2](bugs/audit-6.md), [3 and 4](bugs/audit-1.md), [try-backups-1](bugs/tokens-outlast-their-manager.md) and [2](bugs/room-outside-quotas.md), and try-stores-1.
That one is that the new sync gets `source_changed` from a committer of 0.4.0. The changelog says to upgrade the sync last.

The script of java4-4 still says WRONG, because a forced start now suspends its token. With one added call that resumes tokens it says RIGHT, and WRONG on 0.4.0. Another model found that copy as strict.

## Tests that ask less than they might

- The checker accepts a refused undo after overlapping merges at level 7 too, since it doesn't know the level.
- The rules on IP ranges are in no model.
- `ParquetTest`'s expected failure on the spelling of numbers became a test of Almanac's own spelling, and `PlainLinesTest` asks for fewer shortcuts where padding is checked.
- `FoldsTest.uploadThatHoldsRowNumbersWinsTheRace` was changed after it failed. It demands again that the fold is made without another write. It allows only the upload's own removal to be left on top, which a fold that began again before that commit can't include. The first explanation, that the differences were merged into one too small to fold, was wrong.
- `FaultRunTest` failed once beside other runs on four cores: a node stayed unsafe to stop, as it held a table's only copy. That is not traced. It passed in CI.

## Leads that nobody has tried

All are read from the code, unless they say otherwise.

| Part | Lead |
|---|---|
| Columns | Seen: a merge that is open across a column's removal drops its cells of that column, so its new rows have them empty after the undo. One that is opened during a removal supersedes an earlier-opened merge's cell there |
| | A merge that is open with a cell in an added column, across the undo of that addition, has its cell hidden. The limits of the record of what merges lacked are untried, and so is its recovery from a backup |
| Forced starts | Seen once: after a lost replace, `kept_versions` lists a version whose export gets 500 |
| | One that loses added stores, `--finish`, or meets the open upload of a table's first file. If a full store refuses the jump, the cleaner condemns nothing. `cluster force` as root may leave files that the unit's user can't read |
| Floors | A serving node whose mirror stops between a table's move to it and that table's drop could load the dropped version. `AbsentTables.known` doesn't wait for the node's minute. `Elders.barrier` never checks a borrowed grant against `revokedThrough` |
| | `Directory.remember` raises `droppedBy` for names that never existed. A new process that only forwards leaves 0.4.0's proof in place, which 0.4.0 would trust after going back |
| Copies | `Dormancy.restore` doesn't check that a bundle is its own table's, so a slot that was freed twice would give another table's rows. No way there was found |
| Client | It doesn't remember `unauthorized`, so it might fetch rows again from a cut-off node. One that reaches only HTTP keeps the purged rows of a tenant that is over its rate. A step of the clock can end local answers in an outage |
| | Seen: it gained about two file descriptors for each exhausted heap. A follower in a remote zone gets a whole table's files from the store |
| Sync | `OpenedAt.backAt` keeps the later pass's time, so a merge that stood at the first pass may have lapsed. `LakeTables.DATA_FILE` may match a bucket that is named `data` |
| Operators | Seen once: after `give-up`, `changes` over the lost history gives 503, though no retry can help |
