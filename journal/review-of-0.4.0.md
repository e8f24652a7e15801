# A review of the last changes for 0.4.0

I am a model, and wrote none of this code. I only read: I compiled nothing and ran no test. The range is e8c61701 (0.4.0-preview) to 48075eeac.
I read the changes of the Java product code, the models, the checker and the existing tests. I left out experiments/, the web page and most new tests.

## Findings

I found nothing new that loses data, gives a wrong answer, leaks between tenants or hangs.

| Severity | Finding |
|---|---|
| May fail CI | `promisesHoldWhileColumnsChange` must meet a purge of a removed column once in eight stories. [Seeds 0 to 9 meet one](seeds-of-columns.md). At that rate about four builds in ten would fail, which is a rough figure from one hit |
| Low | The simulation's model allows any undo to be refused after a merge that lacked an older column, and never demands that refusal. Only `ColumnHistoriesTest` and `ColumnChangesTest` judge it exactly |
| Low | The checker's `Upgrade` learns from the product whether there is a new level. A `--finish` that always succeeded and did nothing would pass. It should be told the next release's level |
| Low | Added columns count from the upgrade on, and twice once a file is padded. So a tenant near its quota can get 507 without having grown |

## Suspicions that were not real

| Suspicion | Why not |
|---|---|
| `KeyedFile.findAt` writes 16 bytes, and reserves 8 beyond the value | `Buffer.reach` adds another 8 |
| `MixedProbe` no longer copies keys | `DirectReads` cuts its buffer only after the probe is cleared, and a grown buffer leaves the old array whole |
| A mapped query is labelled before it is given up | `ViewReads` resets its verdict |
| `LookupRounds` is entered from another thread, or mixes two clocks | A late check of a token returns to the loop, and deadlines use `nanoTime` too |
| A lesson outlives its chunk, or deadlocks | Its starter stays until all columns are learnt, and no thread holds two of its locks |
| The committer goes on with a closed charge | Each try opens its own |
| A lack of room is remembered as a request's outcome | `Draft.once` passes on whatever is no refusal |
| An export's new opening misleads `areLikeTables` | Only replaces act on that |
| The practice on merges writes | It has no writer, and opens no file |

Nothing in the client's changes blocks or touches a deadline, so they don't explain [its late lookups](promises-of-0.4.0.md#an-open-question-slow-lookups-in-the-java-client). Reading can't close that question.

## Beside the preview

| Change | Verdict |
|---|---|
| Notes for a removed column's edits | Safe. The preview reads and keeps such a note. A merge that it meets leaves none, so the old bug can still strike then |
| The refusal of an undo | Safe. It is an ordinary refusal before the swap. A node of the preview may still commit the wrong undo |
| `ambiguous_columns`, and an export's origin | Safe. The preview reads that origin as it does others. Its builders still misread old files |
| The quota | Safe. Nothing new is stored, and the two builds only count differently |
| `level-6.txt` | Safe. `Fate` writes the same bytes from more methods |

The first four do change rules without a level, against the letter of the project's rule. An outcome can depend on which build decides it, but no node checks that decision again. The fixes hold only once no node of the preview is left.

## Changed tests

| Change | Verdict |
|---|---|
| `Csv`, `Gates`, the demand for `ambiguous_columns`, `ColumnHistoriesTest` | Stricter, or as strict, and as documented |
| `ColumnIds`' spelling, `Merges.within` | Sound corrections. The spelling comes from the product's table, and decides only whether an undo has anything to take back |
| `Place.passedBy` | Sound: a file that hasn't changed a cell doesn't clash. I found no sentence of the manual for this very case |
| `HardQuotasTest` | Reversed together with the manual, and exact |
| `PackedKeysTest` | 3,000 keys in place of 5,000, but 60 cases in place of 8 |
| `Erasures`, `LocalTablesTest` | As strict. A client that died by itself still fails the check |
| `Ledger`'s allowed refusal, `Upgrade` | Looser: see the findings |
