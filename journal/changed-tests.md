# A second reading of the tests that fixes changed

A model that had written none of these changes checked whether each test is as strict as before.

| Test | Verdict |
|---|---|
| `HardQuotasTest` | As strict. One case is the former expected failure, word for word. Another wanted a refused name's pointer gone within seconds, which a retry's promise forbids. It now wants that after the outcome has expired, and one more record gone at once |
| `SmallUploadsTest.smallFileTakesOneSwapAndKeepsEdits` | Was narrower, by a wait for the committer's mirror. It is as it first was again, since [the committer now waits](bugs/second-swap-after-a-new-table.md) |
| `CsvLayoutsTest.reportsWithFewRows` | Weaker: its title of 30 rows became 21, since such a file starts like a sound list. The first case is kept as an expected failure. One short list now passes `skip_lines=0` |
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
