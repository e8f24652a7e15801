# An independent check of the tests that changed for 0.4.0

A model that wrote none of these changes judged them. It read every hunk that removes a line from a test of release 0.3.0 (2b3bb0e6), up to fdd7f43d and the commits that had landed just after it.
Tests that were added and changed within this release were read only in the commits of the second table.

## Copies of bug scripts

| Script | Change | Verdict |
|---|---|---|
| guards-1, guards-6, reads-2 | The tenant is made again with `reuse_name=true` | As strict. The original now stops at a 409 before its check, and the option keeps the dangerous case in reach |
| guards-known31 | The lease is 20 s, and the check still comes after 30 s | As strict for the new contract, but it doesn't show the old wish: by default that node answers for an hour. Like the original, it takes any status but 200 as right |

## Commits

| Commit | Change | Verdict |
|---|---|---|
| 79070d3d | Every pointer test ignored the records of a jump | **Loosened, and restored.** An ordinary cold start that made all versions jump would have passed. Only the tests that force now leave them out, and require them first |
| 98185363 | The first write after a restart is sent again on 503 | Sound. It keeps its idempotency key, as the contract asks, and no assertion changed |
| 249b72da | Two stores must hold the same before they become full | Sound as a set-up, since a full store that lacks an object stays unready by design. Adding a store beside *two* such nodes has no test |
| e937eff6 | No wait for the hour's end | Sound. With one hour kept, `Retention.isPast` lets go of the last hour's point at once |
| 98b5b586 | Outcomes are moved out of the segment that the test damages | Sound. The test is about a kept version, its assertions are the same, and the loop is bounded |
| 8bd15595 | Two files no longer repeat their header as a row | Sound. They test layout and streaming. Such a file is now asked about, which `CsvLayoutsTest` covers |
| 06506326 | The fake parser ends on a cancelled read, and `12.0` became `12` | Sound. It mends a fake and a wrong expectation |

## Other changes

| Tests | Verdict |
|---|---|
| Those that gained `overwrite_merges`, `merge_hours=0`, `reuse_name` or `Almanac-Confirm` | They follow the contract's breaks, and keep their assertions. The default of each has its own test |
| The simulation's `Ledger` and `Replies` accept one of several verdicts | Wider, with cause: only where it is in doubt whose hours were over |
| `PurgedTwinsTest` runs with `merge_hours=0` | Narrower, with cause: an erased row stands no longer, so its twins would differ. It doesn't cover a purge beside standing merges |
| `RecordsBodyTest`, `RangeColumnTest`, one case of `AccessListsTest`, and two of `RerunTest` | Deleted with the code that they tested |
| `OlderSyncTest`, `BucketVaultTest`, and one case of `TimelyLookupsTest` | Replaced in `SyncTest`, `BackupTargetTest` and `RevocationsTest`. The guard against a preview release's sync is gone, and the merge now stands instead |
| Known bugs whose tests now assert less than they wished | Each follows the list of bugs, but none is a full fix. See below |

These tests lost `@KnownBug` by asserting a weaker outcome, so the manual must go on stating the limit:

- `SyncWritersTest`: without a manifest, a half-deleted export and one whose marker came first are loaded.
- `FormerTablesTest`: a node that is cut off shows a deleted tenant's rows to the admin.
- `ReplayTest`: an undo names the keys that it is unsure of, and doesn't bring their edits back.
- `RerunTest`: a rerun without a key or a state folder commits again, and keeps later merges.
- `ErasedBytesTest` and `LogFailureTest`: an erasure waits until an operator gives up the damaged object.

## A second check, from fdf5a5f0 to 9d7f9dc3

Another model, which wrote none of these changes, read them. It ran no test against a broken build. Of the simulation's model of columns it read the rules and the diffs, but not `ColumnHistoriesTest`, the simulation's `ColumnIds` or the reference model.

| Change | Verdict |
|---|---|
| `EditAdmissionTest`: with no work ending at all, a held edit is refused after 10 s, where it was 2 s (12b46472) | **Looser, with cause.** That is now a pause, which is waited out. The case takes its time from the product's constant, so it would pass with any patience. A new case holds the 2 s, within 100 ms, for a tenant that is stuck while others' work ends |
| The other cases of `EditAdmissionTest` and `PipelineTest` | Only added to |
| `HardQuotasTest`: added columns take no bytes, where they had to stay within the quota | **Narrower, with cause.** The change writes no row, and uploads that race for the quota keep their test. But a later fold pads the rows without asking the quota, and no test bounds that. It is now in the known issues |
| `MixedLookupsTest` sleeps 11 s, where it slept 4 s | Sound. The time is simulated, and the counts must still be exact. Keys are now reported when usage is asked for, and the test's own listener never asks. So it no longer shows that a report comes sooner |
| The checker: a write starts at its first attempt that didn't get 429 | **Stricter.** A later start leaves fewer versions that can explain its outcome, so a refused attempt that wrote all the same can now show. Uploads keep their first start |
| The checker's local client is exempt from `LOOKUPS_GO_ON`, `PLANNED_STOPS` and the delays of lookups | No old route is exempt, and its answers are checked like the others. But it takes a fifth of those readers' lookups, and **nothing in the checker fails if it stops answering**, but for the erasures' own tables. `OutageTest` has that promise |
| The checker's `surge` | Stricter: four tables, requests of many edits, a frozen committer, and every key is checked. It lasts 8 s and the freeze, where it lasted 10 s. As before, it skips the check if its own last write or lookup fails |
| The checker's `Erasures`, reviews, upgrades and sides | Only added to. A lookup in a review isn't judged while any edit may conflict with it |
| The checker's `ColumnIds`, `RulesTest`, `ColumnChangesTest` and `HandEditsTest` | They follow the break that gave columns ids. Each refusal that went is replaced by an assertion of where the cell or the rule ends up |
| `AddedColumnsTest` lost its case by request, and `LaggingMirrorTest` uses a restore | Sound. A change of columns rewrites no edit, and is no builder's commit |
| The simulation's `Ledger`: an upload that must fail for its columns may get one of four other refusals | Wider, with cause: it must still be refused |
| `Ledger`: a file that is saved as edits across a drop may get `schema_mismatch` | **Wider.** It allows a refusal that the model can't derive, but no wrong commit |
| `Replaced`: the first file after a change of columns need not be a repeat | Wider than the engine's rule, which says that it is none. Rows are compared either way |
| `Replies`: a dry run may fit the table before or after a purge at its version | Wider, with cause: both have that version |
| `FeedHistoriesTest` accepts `unknown_column` when it sets a rule | Follows the break, but doesn't check that the column had gone |
| `ShardedFileTest` puts its nodes in one zone | Narrower, with cause: files are passed on only within a zone |
| `BulkCoresTest`, `HeapPagesTest` and the benchmark's `CheckerTest` | They pin new numbers or a new loop, as exactly as before |
| `SlowNodesTest` lost a `@KnownBug` | Stricter |
| `PointerGroup` leaves the record `level` out, and `Aftermath` an upload in review | Sound. Neither is a leftover |

One error of the model of columns was reported as guarded without its cause having been traced. Neither the journal nor the commits say which guard that is, so it has no verdict.

New seeds of `promisesHoldWhileColumnsChange` (200 to 223) found one more error, which was the test's. In seed 214 a file's row had no cell for one of its header's columns. `Csv` sent the text `null` for it, and the engine rightly saved that,
while the model took the cell for empty. `Csv` now sends an empty cell. Only that seed was played again. Both were [traced later](seeds-of-columns.md).
