# After an undo, a patched row kept a cell of the undone file

Names: audit-5
State: open. The case that was found is fixed, and a row that only the undone file had is left

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A wrong file had the price 1200. The row's name was patched, and a merge took the row out, so it stayed whole. After the undo the price was still 1200.

## Cause

The merge copied the row's other cells into its entry, and the undo had no row to fill them from, since the merge's removal goes into the file that comes back.

## Fix

If every merge since the upload only removed the key, the undo hands the rule that key's row in the file that comes back. Cells whose later edits have settled keep their values.
If a merge had put the row first, the copies are that merge's, and stay. A trace didn't show such a merge where the key had no edits yet, so traces now keep a gap for it.
My first version added the gap only before a logged merge. A merge names its keys in one run and logs them in the next, so the gap was lost, and the test's second row showed it.

A row that only the undone file had stays whole with that file's cells, since there are no others. So does one whose removal 0.3.0 saved, because its traces lack the gaps.

## What is left

A model looked at that row again after 0.4.0, and changed nothing. A table that never got the file would have refused the patch, so no result equals its twin's. Each way out breaks another promise:

| Option | What stands against it |
|---|---|
| Take the row out | It loses a saved edit |
| Empty the cells that nobody edited | The promises say that a patched row stays whole. The editor saw those cells, and empty ones may break the table's rules |
| Refuse the undo | One patch would keep a whole wrong file in place, and the restore that is left gives up every later edit |
| Name the keys in the reply | The cells would still be there, so it is a warning and no fix. `almanac edits` lists such rows already, among the held ones |

## An attempt at refusing

A refusal need not keep the wrong file in place. It can name the key, and pass once someone has put the whole row or cleared it. [A patch](../../experiments/undo/README.md) does that, and the scripted case then ends with no cell of the undone file.
It is not in the product, because it is no whole fix, and breaks a promise:

- It skips every key that had an entry before the upload, even an empty one, so its verdict depends on how edits were compacted. Twelve seeds of `FeedHistoriesTest` passed although the model knows no such refusal, so it seldom acts.
- The rule can't tell an undo from a restore that a patch has raced, or the undone file's row from one that a later merge put and took out. It would refuse those too.
- The promises say that a patched row stays whole if the file lacks it. An urgent undo would instead wait for a decision on each such row.

## Cost

Two bytes in the trace of a key that several merges name, and one more read in an undo for edited keys that merges removed.

## Test

`UndoneTwinsTest.patchedRowThatAMergeTookOutKeepsNoCellOfTheUndoneFile`. The reference model has the rule too, so the simulation and the checker hold the product to it.
`patchedRowThatOnlyTheUndoneFileHadKeepsNoCellOfIt` shows what is left, and is expected to fail.
