# Bugs that the simulation and its tests found

Each has a directed test on the simulation's fakes, in `engine/src/test/java/almanac/engine/simulation`. A seed names
where the bug first showed; any change to the engine shifts what a seed does, so the directed test is what guards it.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| **A retry committed twice.** Outcomes age from the committer's mirror. One that had not heard the feed for longer than the idempotency window could still swap a quiet table, and its outcome was expired at birth | Reasoned while writing the model's rule for when a window starts, then reproduced: versions 2 and 5 for one key. The seeds allow for a lagging mirror, so they could not see it | A committer takes writes only while it has heard the feed in the last 3 s | `committerThatHasNotHeardTheFeedForADayStampsNoOutcomeAsExpired` |
| **Runs had no bound.** While merges failed, all that wasn't an edit went past the limit of 48, and so did a whole batch behind one edit that had waited 5 s, or on a committer that had not loaded the table | 65 runs of outcomes, in 5 of the first 2,400 seeds (203 was the first) | Only upkeep and the ends of open uploads overtake. A write that has waited too long fails alone. The table is loaded before the check | `writersWaitWhileMergesAreBehindAndThenGoOn` |
| **Merges stuck to a builder that couldn't do them**, such as one that answers pings but is cut off from the store. With a real bound on runs, that stops the table's writes | Merges failing on one builder for seconds on end, in the trace of seed 203 | A failed merge sends the next to another builder | `mergesMoveOnFromABuilderThatCannotReachTheStore` |
| **A builder took its own resent swap for a lost race**, and began again half a second later with a new epoch. The cleaner skipped its round for the same reason | An accepted upload never ended when every swap was resent. Occasional resends only delay it, so no seed failed | Both read the record after a conflict | `swapThatConflictsWithItselfIsASuccess` |
| **A late reader got zeros.** A pack that came back after its segment was swept was folded into a new segment, with gaps for the other packs. Whole files then failed their checksum; a ranged read would have seen an empty bucket. Only expired data is affected | Seed 33837 and four others | A range of a segment that is all zeros counts as missing | `gapInASegmentReadsAsMissingAndNotAsZeros` |
| **422 for the same request.** One try of a broken file was refused unparsed, with its digest; its twin failed in parsing, had no digest, and so looked like another file | Seed 15475, once in about 17,000 | A file without a digest differs only from one that was accepted | `brokenFileThatIsSentTwiceIsNotTakenForAnotherRequest` |
| **A dry run counted equal rows as changed** if the table was made while the file arrived, with its columns in another order | Seed 1199 | Cells are compared by name | `dryRunSeesNoChangeInColumnsThatOnlyStandInAnotherOrder` |
| **A late call was logged as a bug** and answered with 500, when the cleaner had taken the file that it asked a copy to stage | Seed 7 | It is answered as unavailable | `callToStageAFileThatIsGoneIsNoInternalError` |
| **A replace was answered 404 `upload_not_found`**, which reads as a refusal. Its builder had been paused until the upload's end had expired | Seed 306755, once in 10,000 | It is answered as unavailable | `uploadThatWasForgottenDuringAPauseIsNotRefused`, which replays that seed: three scripted scenes missed the moment |

## Known and left

These come from reading the code. None loses a row.

- An upload that began before its table existed brings its own order and spelling of the columns, even if the table was
  made meanwhile.
- A refused write to a name that was never a table leaves a pointer, and a refused upload a placement too. Nothing
  removes them, nor the pointer of a dropped table.
- After a restore with rebased patches, the restored version's own edits of those rows keep their values, but no longer
  count as written by an edit. They don't block a later removal of their column.

## Found on real processes

**A refusal bound the key of an upload that was cut short.** The black-box checker saw 409 where 422 was due, about once in 8
minutes. The first guess was that the file had come too slowly to be hashed, and the wait was lengthened; it went on. The
checker also cuts uploads short and retries them. If such an upload's base was already old, its refusal was saved without a
digest, and then matched any file. A cut now ends the upload as a cut (`uploadThatIsCutShortBindsNoRefusal`).

**A relayed export could stall for ever.** An export of 10M rows through a node that isn't the builder stopped at 204 MB,
with 9 MB unread in that node's socket; 1 of 10 at once did the same. Reading had been paused and never resumed. Which signal
was lost between the two event loops wasn't established. Replies now count their own unsent bytes, as requests did, and a
timer resumes whatever has drained (`FlowTest`). After that, 80 of 80 were whole. No test had exported more than a few MB.

## Found in failover and recovery

"Seen" means that the failure was reproduced before the fix.

| Bug | Seen | Fix | Test |
|---|---|---|---|
| **A follower acknowledged an entry that it had not synced**, when the leader sent it again on a new stream. By the source, also one whose write had failed, and one that replaced a truncated entry | The first | Replies keep their order across streams, and are checked against the flush index | `resentEntryIsAcknowledgedOnlyOnceItIsSynced`, for the first |
| **A leader whose disk stalled in a snapshot never stepped down** | Yes | The disk's watch has its own thread | `leaderWhoseDiskStallsInASnapshotMakesWayToo` |
| **A store node with a stalled disk held a download for 60 s** | With the first fix, which stayed if the other nodes seemed down at the start | It is left after 2 s of silence, and asked last for 10 s. If no other has the object, it gets its full time | `streamMovesOnFromANodeThatAnswersProbesButNotFromItsDisk` |
| **`recover` could repeat versions** with a clock set back to just after a noted recovery, or before the backup | | It always jumps far past what the folder shows, and refuses a clock that is provably behind | `VersionJumpTest` |
| **A retry of issuing a token made a second one** | | The key decides the id and, with a salt and the admin token, the secret | `retryOfIssuingGetsTheSameTokenAndCannotReviveIt` |
| **A restarted committer took half of all tables at once**, and edits waited 2.2 s | Yes | It takes them over 10 s | `restartedCommitterTakesItsTablesBackBitByBit` |
| **A committer that had lost only the pointer service held its tables for 3 s** | In the simulation | It says so after 1 s, and its calls move if another is fit | `editGetsRoundACommitterThatIsCutOffFromThePointerServiceAlone` |
| **Waiting and idle nodes took most of two cores**, and a builder under `nice` got what was left | The cost, not the starving | [Fewer polls, and no `nice` on a crowded machine](failover.md#cold-start) | `nodeThatCallsNoCommitterPingsEachOnlyOnceASecond`, `NodeLaunchTest` |
| **A relay's state was shared by two event loops.** Its list of flows threw, as an error in the log. Its count of unsent bytes could lose an update, and so stall an export | The error | Both are thread-safe | None: it is a race of a few instructions |

**A relay could poison a pooled connection.** The checker once got 400 for a well-formed upload, just after the same node had relayed an
early refusal. After the reply, a relay dropped the rest of the request but could still end it, which returns the connection to the pool
while the builder awaits the body. A relay that is done now ends nothing. This was found by reading, and was not reproduced.

## Found by the last check

**An overwritten row was listed only as rebased.** A racing patch had kept a row whole although an upload removed it, so its other
cells still counted as a file's. A later file brought the row back and changed those cells, while another patch raced it. The rows
were right, but the reply didn't count that one as overwritten. Every cell of a row that the previous file lacks now counts as
edited (`rowThatOnlyAnEditKeptCountsAsOverwrittenInAnyCell`). The simulation's model had shared the mistake, and now follows the
black-box checker's.

**The Java client hung when it was called from every thread of the common pool**, which on 2 cores is one thread. `BackupTest`
showed it in the first whole run on 2 cores. The JDK hands over replies in that pool, and a timed wait on a queue doesn't make the
pool add a thread. The wait is now a managed block (`callsFromEveryThreadOfTheCommonPoolAreAnswered`).

**A killed node's port was still taken** when `kill` had returned, in the same run (`upExplainsAPortInUse`). The wait was for the
folder's lock, which a dying process seems to free before its sockets. It now covers the ports too.

**Growth from one pointer member could lose acknowledged swaps** if the first machine was later restored with its old cluster.json.
The [second reading against the libraries](library-review.md#second-reading-live-member-changes-small-uploads-the-trash-and-planned-stops) found it.

**A damaged copy could reload for ever** (seed 507,660, one of 12,000). Its staging still held the damaged file open, so each reload got the
same mapping back unverified; and the staging was kept because the copy was reloading. No answer was wrong, since each read is checked. A reload now drops
the stagings of the copy's own files.

**An edit that an undo brought back could be overwritten uncounted.** If a patch of the same row raced the undo, the restored cell was marked as a file's. A
later upload then changed it without counting it, or dropped its column without a conflict. The checker found the first on separate machines; the simulation's model
had the same mistake. A cell that differs from the previous file's now counts as edited, whatever its version.
