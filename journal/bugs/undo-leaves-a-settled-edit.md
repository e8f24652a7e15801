# An undo leaves an edit settled that only the wrong file had agreed with

Names: undo-leaves-a-settled-edit, r1-vcol-2
State: open

## Who found it

The model that built undos over merges wrote it down as a limit. A tester, also a model, found the second case.

## How it showed

A wrong file has an edit's value, and a merge then brings a new one, which settles the edit. After the undo of the file the edit is gone. Without that file the merge would have clashed, and the edit stayed.
The same happens if the wrong file begins the `settle_hours`, and merges with the edit's value complete them.

## Cause

An undo doesn't replay the merges. A trace has only the last merge that named a key, and the table only that merge's row.

## Fix

Only the case that can be replayed exactly is mended: one merge has named the key since the undone file, and its terms let a clash stand. The edit then comes back and meets that merge's row.
With several merges the bug is open. A wider rule [gave wrong answers](undo-revived-an-ended-edit.md). A whole fix needs each merge's row, terms and time for such a key, for as long as the undo lasts.

## Cost

A flag more in some traces.

## Test

`FeedsTest.undoBringsBackAnEditThatAMergeSettledOnlySinceTheWrongFileAgreed` has the mended case. `undoBringsBackAnEditThatSeveralMergesWouldOnlyHaveClashedWith` and `undoBringsBackAnEditWhoseHoursBeganWithTheWrongFile` are expected to fail.
