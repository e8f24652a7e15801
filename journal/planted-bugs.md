# Fixed bugs, put back

A model chose seven fixed bugs before it knew the results, and put each back alone on 5068b5f5b. The question was whether a random check notices it, and not only the bug's scripted test.
[experiments/planted-bugs](../experiments/planted-bugs) has the patches, and `play`, which runs the seeded stories with one of them. The stories played CI's fixed seeds and as many fresh ones as CI does.

**The stories noticed two of the six bugs in the engine, and the checker missed the seventh.** Four new stories notice the other four.

| Bug | Noticed before | What was missing | Noticed now |
|---|---|---|---|
| [java4-1](bugs/later-merge-ends-a-hold.md), a merge's lost cell | `FeedHistoriesTest`'s story of carried cells, in 4 seeds of 4 | | The same |
| [test3-core-6](bugs/one-merge-settles-an-edit.md), a replace ends the edits that it repeats | `FeedHistoriesTest`'s overlapping uploads, in 1 seed of 12 | | The same |
| [faults4-1](bugs/dropped-rows-return-with-the-name.md), a dropped table's rows return | No story | The readers check that a copy never goes back, but not that a node doesn't | `FloorsTest.noNodeGoesBack…`, in 3 seeds of 4 |
| [rules4-5](bugs/rules4-5.md), a deletion expires although a file had its key | No story | The model lets a deletion expire whenever the merged file lacks its key, and doesn't ask what was sent | `ExpiriesTest.inAnyHistory…`, in 3 of 4 |
| [java4-9](bugs/restore-revives-lapsed-merges.md), a restore revives lapsed merges | No story | The model has the rule, but the dense stories of merges dropped no table | `FeedHistoriesTest.soDoMergesThatARestore…`, in 4 of 4 |
| [oper4-6](bugs/forced-start-damages-a-busy-table.md), a forced start damages a table | Only its scripted test. Of the stories, only the six of `OlderMapTest` force a start, and only they were played | They make few edits after the disk's copy | `OlderMapTest.soItDoesAfterAnyBurstsOfEdits`, in 3 of 3 |
| [hazard4-1](bugs/shared-read-buffer.md), the shared read buffer | Only `CrosstalkTest`, which was written for it | One short run of the checker passed: three faults, `--layout combined`, spoiled buffers and six crowded cores | The same |

The new stories were written with the bugs known, so they say little about unknown ones. Without a patch they passed 80 to 190 further seeds each.
CI plays two or three seeds of each, at 0.5 to 1.4 s a seed on a crowded machine. One of those seeds is fresh, and the fixed ones notice the bug.

## Still missing

- The checker was not run with the six bugs of the engine, and was not mended for the buffer.
- One seed in twelve is a thin margin for test3-core-6, since any change to the engine shifts the stories.
- `SimulationTest`'s storms still don't check that a node never goes back, and force no start.
- The model keeps a table's `source` tag across a drop. The product clears it when a file makes the table again, and keeps it for a restore. No page says which is meant, so the story of drops gives no tags.
