# A second reading of the tests that fixes changed

A model that had written none of these changes checked whether each test is as strict as before.

| Test | Verdict |
|---|---|
| `HardQuotasTest` | As strict. One case is the former expected failure, word for word. Another wanted a refused name's pointer gone within seconds, which a retry's promise forbids. It now wants that after the outcome has expired, and one more record gone at once |
| `SmallUploadsTest.smallFileTakesOneSwapAndKeepsEdits` | Was narrower, by a wait for the committer's mirror. It is as it first was again, since [the committer now waits](bugs/second-swap-after-a-new-table.md) |
| `CsvLayoutsTest.reportsWithFewRows` | Was weaker: its title of 30 rows had become 21, and one short list passed `skip_lines=0`. Both are as they first were again, since [such reports are now told from lists](bugs/report-like-a-list.md) |
| `RefusedFilesTest` | As strict, by reading. Two tests wanted a mended file to commit under the refused one's key, which API.md forbids |
| `StoreDiskFaultTest`, `ListingsAcrossPurgesTest` | As strict, by reading. The first waits for each node's listing, and also checks its size |
| `ErasedBytesTest` | As strict about rows. One test now wants its label to stay, and no longer checks that it ever goes |
| `LateBatchTest` | As strict. With the default patience the new repeats would have passed it whatever a late batch does. With the longer one, it fails if a late batch is split at once, which was tried |
| `EmptyStoresTest` | As strict, by reading. The former expected failure keeps its assertion, and also wants no folder marked and the real disks to work again. Its first case would be stronger if it read the table after the healing that its name speaks of, without the real disk |
| The page's tests | As strict, by reading. Steps were added for the page's new questions and for Find keeping its text. One test wanted an export taken for one without a question, which was the bug: its checks of the stored rows stay |
| `FrozenFormatsTest` | As strict for both archives of 0.1.0, which have none of the fields that may now vary, and none of the exempt files. In the newest, those are an age, version numbers after a recovery, and two files of an open upload. Its writer lost no quoted line break |
| `UploadTest.aKeyRepeatedInAnotherPartNamesTheFilesOwnLines` | Was looser, and is mended: it had lost all line breaks, and now has 70 before the repeated key, spread over the parts. A part keeps the lines of only 32 such rows, so the first form couldn't pass. docs/csv.md said thousands, which holds only for one request, and now says so |
| `ErasedBytesTest.fileThatAPurgeKeptIsSparedWhileItsOwnTableCannotBeRead` | As strict about the kept file, by reading, and weaker in one respect. It wanted the erasure to end while the table was unreadable, and now wants that only after a drop, since purged files may still be there |
| `StoreRemovalTest.leavingNodeMayDie`, `ChangingListTest` | Right for the rule that only `--lost` gives a leaver up, by reading. The second gained the assertion that the reader asked for |
| `HandEditsTest.removedRowConflictsWithALaterPutOfTheSameValues` | Right. Its last lines demanded the bug try24-1 |

## The changes after 4eb30f6e

Another model that had written none of them judged these, by reading.

| Test | Verdict |
|---|---|
| `FullStoreAdditionTest` | As strict. It now removes the node's proof, which gives the unready node that its assertions were written for. A full node that keeps its proof is no longer met, even by chance |
| `Auditor.checkRuns` | About as strict. The bound of 58 runs is now 49, plus the open uploads, two for each committer and one for each drop past the limit. That is tighter while those add up to less than nine, and looser beyond. Nothing bounds the drops |
| `Seeds.playUntilMet`, `SimulationTest` | As strict about promises: every former seed is played, and any failure fails the test. Weaker about coverage, since a case may take 24 more seeds to be met |
| `FeedHistoriesTest` and the model | Stricter: it models rules, sources, added columns and removals, and wants four more cases. Some former edits are now those writes, and a large file's bulk is in its keys |
| `SmallUploadsTest`, the storm | As strict. Over 100 of the storm's uploads must still be open when the other tenant's ends, which must now happen within 100 writes |
| `CommitsTest`, the spaced packs | As strict for a gap of 2 ms in place of 3: 25 to 35 packs in 60 ms, where it was 15 to 25 |
| `StrandedNodesTest` | Two new cases were loosened with the code: a restart comes 4 s into the store's outage, and no longer 2 s. A process that dies sooner may have kept no awake copy |
| `TenantRowCacheTest` | As strict. The cache is an eighth of the size, and a row takes about a ninth of the room. The greedy tenant still exceeds it |
| `RowMatcherTest` | Stricter: differences, repeated keys, both codecs, row numbers in place of keys, and 150 tries. It no longer wants the kept rows in the file's order, which the code has given up |
| `CutFilesTest`, `RetryMatrixTest`, `RetriedWrites` | Stricter. They count parts that are sent again, and have more writes and changes. One new case allows two outcomes |
| `PacedSendingTest` | As strict. Its case for loopback moved to `PeerNetworkTest`, which checks both ends |
| `PartnersTest`, `RowSetTest`, `ShelfFileTest`, `LayersTest` | As strict, for the new order of pieces, the index's files, a slot's head and the package `gzip` |
| The routes' case for `cutFile` | As strict, with 8,000 lines in place of 200 |
| `ExcerptTest`, `SplitterTest`, `SheddingTest`, `RepliesTest`, `OpenReadsTest`, `FailingBuildersTest`, `ValueTextsTest`, the page's limit on removals | The same assertions, through new signatures or set-up |
| `CsvFilesTest`, the bomb | The same assertions. It passes `Inflaters.NONE`, so it doesn't bound the pieces of parallel inflation |
| The checker's `restart_in_outage`, `lose_pointer` and `lose_store` | Stricter: all copies restart and must answer, and a fault follows each step. The first now waits 6 to 8 s before the restart, so it no longer has one at the outage's very start |

## The changes after d394cd59

Another model that had written none of them judged these, by reading. Tests that only gained cases are left out.

| Test | Verdict |
|---|---|
| `StrandedNodesTest.everyCopyRestartsWithoutTheStoreAndAnswersFromItsDisk` | Narrower, with the product. It cut every node from both services, and now leaves the other nodes their way to the pointer service. A serving process that starts while both are down no longer answers, since nothing can tell it that its run is the last |
| `HealingTest.nothingIsReplacedWithoutASpareOrRoom` | The same assertion, with five voters in place of three. Three now shrink to two on purpose, which a new test demands |
| `WatermarkTest.keepsNoRows`, `FakeDisk` | Stricter. A pointer with rows inside is tried too, and the fake shelf gives only the heads of what it inherits |
| `ColleaguesTest`, `CrewTest`, `DifferencesTest`, `RowMatcherTest`, `ShelfFileTest`, `Scene` | The same assertions, through new names, helpers or signatures |
| The checker's nightly table | The same checks, on another workload. Half of the mid-stream faults meet a file like the last, not a quarter, and the shards change once in twelve files, not each minute. So differences are met more often, and whole files and changes of shards less |
| `SlowNodesTest.slowBuilderAndSlowCopyComeLast`, the crowded part of `CrewTest` | Stricter, by further assertions |
| `PurgesTest.editsDuringAPurge…` | Unchanged. The purge was changed for it, and now has more rounds at the simulation's sizes, though not at the real ones |

## Loosened checks that were made strict again

A model that had written none of the product did this. The system passed each.

| Check | Now |
|---|---|
| The checker's nightly table | Its shards change each minute again, also during an upload. Each mid-stream fault is made twice: on a new file, and on one like the last |
| The checker's `restart_in_outage` | Half of the restarts come at the outage's very start again. If it is the store that is down, such a copy may refuse, but not go back |
| `Auditor.checkRuns` | Both bounds hold: the counted one, and 58 whatever happens |
| `Seeds.playUntilMet` | A case is owed once for each usual number of stories that is begun, so further seeds don't let it become rarer. A run that meets it late but twice still passes, which the first form would have failed. One case, `too_many_removed`, came once in 12 stories. Each story now ends at that guard, and it came 20 times |
| `RetryMatrixTest`, half a body before a new column | One outcome, which follows from the base that the retry's upload shows. Both occur |
| The gzip bomb | It has parallel inflation, and the first bound of 1 MiB. But data that swells so much is never shared out, so a new case hides 3 GB behind ordinary rows. There a piece may have the 2 MiB that are reserved for it, and all that is allocated is bounded too |
| `differenceThatShowsIsCaught` | Every history in which the cluster's setting decided a clash must be caught, and there must be one |

## The changes after cf6b068b

The same model judged these, by reading. Tests that only gained cases are left out.

| Test | Verdict |
|---|---|
| The checker's `UPLOAD_COUNTS` | Weaker in one case, by this model itself, and another read its reasons. The last file needn't be called a repeat if the shards may have been changed since it came. The product never did so. The promise stands, and this is a known issue |
| `DifferencesTest.mergeOfAKeyDoesNotHideItsDifferingRows` | Stricter. It was an expected failure, which has moved to a narrower case |
| `DormantCopiesTest`, `StrandedNodesTest.whatWasKept…` | Changed with the product: a copy leaves the shelf when it changes, and no longer when it wakes or an outage ends. The tests of purges and drops are untouched, and a search of real nodes' files found no purged value |
| `StrandedNodesTest.everyCopyRestarts…` | Stricter: the restart comes after 2 s again |
| `PointerServiceTest`, `SyncedAppendsTest`, `PointerChangesTest` | As strict, on plain sockets. A refusal is now any closed connection, beside a call that must succeed. The last now fails a sender at two moments, one of which had shown a hang |
| `HeavyUseTest`, `FakeDisk`, `LinkPaceTest`, `JsonLinesTest` | Stricter, by further assertions or inputs |
| `ZstdStreamTest`, the bomb | New, and then changed with the product. Its piece was one batch by the code's own constants, so it would have passed if those grew. The test now states 768 KiB itself, below the first 1 MiB |
| `LearnerTest`, `Loaded`, `ShardedFileTest` | The first two lost new assertions together with the code that they tested. The third only shares its set-up with a new expected failure |
| `ValueTextsTest` | The same texts, read one step sooner. `ParquetTest` still follows them into rows |
| `ShelfFileTest`, `SplitShelfTest`, `RowMatcherTest`, `ProgressWatchTest`, `PacedSendingTest`, `LedgerTest`, `LogFailureTest`, `LogRecoveryTest`, `ReadErrorsTest`, `LayersTest`, `Installation` | The same assertions, through new signatures or set-up |
