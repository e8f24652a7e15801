# A recorder's model refilled a patched row at a merge that didn't name it

Names: rows-differ-in-the-last-record
State: not real

## Who found it

An independent tester's recorder. A model wrote it, another ran it, and a third traced it.

## How it showed

In one run on 6c5a8310, with 218,766 requests and 55 faults, 66 lookups and 2 listings of held edits were flagged. A patched row kept its edit, but its other cell came from upload 19248, where the model and the table's last file had 18223.
One row of an export after an undo was flagged too. That came from another of the recorder's models, and has a file of its own.

## Cause

The recorder's model was wrong, and the product right. The record has this history for the key:

| Version | Commit | The file's row | The table's row |
|---|---|---|---|
| 3264 | None for this key. It has been deleted since 3189 | 18223 | None |
| 3373 | A clear, after some replaces | 19248 | 19248 |
| 3404 | A patch | 19248 | 19248, patched |
| 3407 | A restore of 3264, with the base 3403 | 18223 | 19248, patched |
| 3414 | A merge of other keys | 18223 | 19248, patched. The model had 18223 |
| 3484 | A replace | 19248 | 19248, patched |
| 3592 | Its undo | 18223 | 19248, patched. The model had 18223 |

The restore would have left no row, so the patch that came during it stays whole. The model agreed with that. But it then had every key meet the merge, while a merge leaves the edits of keys that it doesn't name exactly as they are.
It also refilled the row at the undo, which brings back the row as it was. Either mistake shows only on a whole row above a file that has its key, which is rare. No fault played a part.

## Fix

None in the product. The model now leaves unnamed keys alone, and still allows one value for that row. With that, all 142,956 lookups and 218 listings of the same record hold.
docs/promises.md now says how long such a row stays whole.

The history was played on real processes without faults, with 400 and with 40,000 rows, on this release and on 96c6bcdd, which is older than the changes that were suspected. Both answered as in the record.
The row followed the file again at a repeat, at a replace that changed only another row, at a merge that named it, with a new value or the same, and at a clear. Without the deletion, it followed the restored file at once.

## Cost

None.

## Test

`MergesTest.patchedRowThatARestoreLeftWholeStaysSoUntilAMergeNamesIt`. It fails if a merge meets the edits of all keys.
