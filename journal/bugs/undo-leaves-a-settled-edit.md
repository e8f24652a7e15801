# An undo left an edit settled that only the wrong file had agreed with

Names: undo-leaves-a-settled-edit, r1-vcol-2, r2-vengine-1
State: open for merges of earlier releases, and past 1 MiB of merges of one row. The rest is fixed

## Who found it

The model that built undos over merges wrote it down as a limit. A tester, also a model, found the second case. A third model fixed it, and found the others.

## How it showed

A wrong file has an edit's value, and a merge then brings a new one, which settles the edit. After the undo of the file the edit was gone. Without that file the merge would have clashed, and the edit stayed.
The same happened if the wrong file began the `settle_hours`, if it changed the value from before an agreement, or if the wrong upload was a merge.
An undo could even settle an edit that was still held: one with an agreement that the first of two merges had broken.

## Cause

An undo didn't replay the merges. A trace had only the last merge that named a key, and the table only that merge's row. The reference model took the same shortcut.

## Fix

A trace logs each merge's row, terms and time, for a key that has an entry or had one before the table's file. An undo has the returning edits meet those merges again, by the ordinary rule.
An emptied entry stays while the undo of a merge could bring its edit back. The reference model replays whole merges, and knows nothing of traces. An earlier, wider rule without a log [gave wrong answers](undo-revived-an-ended-edit.md).

At first an edit that a merge had ended by its options was left out of the replay. A tester of the fix, also a model, showed that a merge with `on_clash=file` can owe its clash to the wrong file. The replay now decides that too.

Two limits remain, and the manual states them. Merges of earlier releases weren't logged. And one key's log keeps only its first and last 512 KiB, so that a slice of the trail fits in memory.
After the first of those, an edit that the merges settled stays so unless the last logged merge agreed with it, and the rest meet only the last row.

No way was found to lift either limit. An earlier release's trail lacks the merges' rows and options. A log without a bound would have to be stored in pieces under keys of their own,
but every reader of the trail takes its keys for the table's. To log only some cells, or only what changed, would merely move the limit. These designs were weighed, and not built.

## Cost

Traces have version 3. A merge stores its rows of edited keys a second time, for as long as the undo lasts; a series of equal rows takes four. It also looks its keys up in the edits from before the table's file.
A settled edit's empty entry stays up to a day longer. None of this was timed.

## Test

`UndoneTwinsTest` needs no model: it plays seeded histories with and without the wrong upload. `ReplayTest` has the gaps and old traces.
`FeedsTest.undoBringsBackAnEditThatSeveralMergesWouldOnlyHaveClashedWith` and `undoBringsBackAnEditWhoseHoursBeganWithTheWrongFile` were expected failures.
`FeedsTest.undoBringsBackAnEditHoweverLargeItsRowsMergesAre` and `ReplayTest.editThatAMergeOfAnEarlierReleaseWouldOnlyHaveClashedWithComesBack` are expected failures for the two limits.
