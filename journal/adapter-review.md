# Do the adapters keep the ports' contracts?

**Problem.** The simulation runs the engine on fakes, so it proves nothing about `pointer`, `store`, `s3`, `copy` and `node`.
These were read against the sources of Ratis 3.3.0 and Vert.x 5.2.3. No way was found to lose an acknowledged write under
one failure, or under a power cut of all machines. That is reasoned: no power cut and no real partition was run.

## Bugs

"Seen" means that the failure was reproduced before the fix. The others come from reading, and their tests ran only after it.

| Bug | Seen | Fix | Test |
|---|---|---|---|
| **A copy served changed bytes** until the scrubber came round, which is two minutes for 8 GB | | First by polling sizes and times; now [each read is checked](bucket-checks.md) | `valueThatChangesUnderACopyIsNeverServed` |
| **A lookup in a truncated file was never answered.** The fault is an `InternalError`, which nothing caught | Yes | It is forwarded to another copy | `copyWhoseFileIsCutShortIsStoodInForUntilItHasItAgain` |
| **A checksum over an unreadable page** runs in a JVM routine that has no guard against faults, so a bad sector could end the process at every start | | The check of a file that is already on the disk works on copies | `pageThatCannotBeReadFailsTheChecksumAndNotTheProcess` |
| **Copies could fill a shared disk** to the last byte, on which every pointer member leaves its group | | Downloads leave a reserve | `downloadLeavesTheReserveAloneButAFileThatIsThereNeedsNoRoom` |
| **A node stayed down for good in a peer's eyes** if it froze and then lost its machine. Vert.x waits without limit for a new HTTP/2 connection's first frame, in the pool's only place | Yes | Each peer has its own client, which is replaced after 3 s of silence | `nodeThatFrozeAndThenLostItsMachineIsReachedWhenItIsBack` |
| **A pointer member that was back never heard its leader**, whose connections had gone silent. Ratis sets no keep-alive, and only followers reconnected | Yes | The leader reconnects to a member that runs, is unready and is silent | `leaderReplacesConnectionsThatWentSilentWithTheirMachine` |
| **No member could join a group that takes over 0.5 s to commit.** The barrier counted against the wait for the response's head | Yes | The head goes first, and the image may take 10 s to begin | `memberJoinsAGroupThatIsSlowToCommit` |
| **A leader with a stalled disk stopped all swaps.** Ratis commits only what the leader has synced | Yes | It steps down after 1.5 s, if a majority without it has synced more | `leaderWhoseDiskStallsMakesWayForAnother` |
| **The flush hook could take a member out.** `Files.walk` throws when Ratis renames its vote file meanwhile | | It lists names | `openSegmentIsFoundWhileRatisRenamesOtherFiles` |
| **A store node never became ready** if a peer had lost the file of an object that nobody else held | | The peer says "corrupt", which is passed over | `aFileThatHasVanishedFromItsOnlyNodeKeepsNoOtherFromBecomingReady` |
| **Large puts piled up behind a stalled disk**, each with up to 2 MiB of direct memory, in a queue of 65,536 | | They are dropped when their sender's patience ends | `aLargePutThatFindsNoWriterInTimeIsDropped` |
| **Each killed node left folders in `/tmp`**, one for each Vert.x instance | 8,453 on one machine | Class path resolving is off | `eventLoopsMakeNoFolderThatAKilledNodeWouldLeaveBehind` |

A read-idle timeout was the first fix for the stuck HTTP/2 connection, and its test still failed: Vert.x hands the idle event
to a connection object that doesn't exist yet. For changed files, inotify would be quicker than polling, but a user has only
128 instances by default, and a node that can't get one would need a fallback.

With that polling, on a local cluster on a loaded machine, with 1.5 million rows and one client making about 6,000 lookups a second:

| Done to one copy's four files | Wrong answers | Failed lookups | The copy answered again within |
|---|---|---|---|
| Values overwritten in place (2 runs) | 23 and 26 | 0 | 0.8 s |
| Cut to a third (2 runs) | 0 | 0 | 0.9 s |

## Checked and found sound

- **Ratis's log.** Entries are forced before they count, a segment before it is renamed, and the flush hook covers the folder.
  A truncation isn't synced, but the reader stops at the end that the segment's name gives. A follower commits no further than
  it has matched. A failed write reaches the state machine.
- **Joins and cold starts**, with one disk empty or old, a crash at each step, two attempts at an era and old invitations.
- **The feed.** An answer holds whole swaps, never goes backward, and an image is never older than its reader.
- **The store's order of writes.** An object is listed only after its file and folder are synced. Survivors are synced before
  their old log goes. An unsynced delete only brings back garbage. Nothing is appended to a log after a failed sync.
- **"Missing" and listings.** Readiness is read before the catalog, and a corrupt copy vetoes "missing".
- **Pinned logs.** A closed log under a quarter live is rewritten, even inside the reserve, so small objects take at most four
  times their size, plus one open file a lane. Folding stops on a full disk, but the cleaner deletes before it folds.
- **S3.** Short ranges, short pages, partly failed deletes and a missing bucket are told apart. This was read without the
  SDK's source.
- **HTTP/2.** The limits of 100 streams and 200 resets in 30 s are both lifted.

## Known and left

- Three more were closed later, and are in [bugs.md](bugs.md#found-in-failover-and-recovery): an unsynced entry that was
  acknowledged, a leader stalled in a snapshot, and a stream from a stalled disk.
- A cold start now reads the log once, not twice; the gain was not measured. With an empty map on a loaded machine, 3.5 s went on
  the founder's first start of Ratis, where thread dumps showed class loading, and 1.5 s more on the others'. One cold start
  took 12 s; [failover.md](failover.md#cold-start) has the cause.
