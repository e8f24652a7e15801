# A table's remembered answer about ranges misread later files

Names: rules4-4, rules4-1, rules4-2, feed4-8
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After one merge with `range_end=none`, the nightly file loaded as single addresses. A range that was added to an export and saved as edits became one address. A host that was put came back from an export as a range. After two columns swapped names, ranges ended at the gateway.

## Cause

Any upload changed the answer, it knew its column only by name, and files that were saved as edits ignored it because an export's keys might lack their lengths.

## Fix

- Only a replace, or the merge that makes the table, sets the answer. If the columns changed while it was open, the table forgets its answer.
- A file is read by the answer only if the table had it when the file was sent or exported, and if each of the file's names means the column that it meant then. The history of columns tells that, so nothing new is stored.
- A table that remembers a column exports every key with its length. Saved as edits, that length is no change. So such a file is read like any other.

## Cost

A merge repeats its option each time, unless a replace gave it. A changed export is asked about if its table has no answer and it has a bare address beside another. An export that is uploaded as a replace spells its hosts with `/32` or `/128`.

## Test

`RealFilesTest.noOtherWriteChangesHowTheNextFileOrAnExportIsRead` guards the kind, with `theLengthThatAnExportGaveAKeyIsNoChange` and `anAnswerAboutRangesNeverPassesToAnotherColumnOfItsName`. All failed before.
