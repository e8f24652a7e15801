# A recorder's model refilled a patched row whose deletion an undo brought back

Names: row-differs-after-an-undo
State: not real

## Who found it

An independent tester's recorder. A model wrote it, another ran it, and a third traced it.

## How it showed

In one run on 6c5a8310, one row differed in an export after an undo. It had its patched cell, but its other cells came from a merge that had been taken back. The model had the file's.

## Cause

The recorder's model was wrong, and the product right. Played again from its seed on real processes, without faults, the story gave the same row. The key has this history:

| Version | Commit | The file's row | The table's row |
|---|---|---|---|
| 4 | A deletion | The first | None |
| 18 | A merge with `overwrite_edits` | The merge's | The merge's |
| 19 | A restore of 17 | The first | None |
| 20 | Its undo | The merge's | The merge's |
| 21 | A patch | The merge's | The merge's, patched |
| 22 | The undo of 20 | The first | The merge's, patched. The model had the first, patched |

A later patch takes its other cells from what an undo would have left, and stays whole if that is no row. Version 19 has no row. The model looked only at the file, and so took cells from beneath the deletion.
The renamed columns and the logs of merges played no part. [The reference model](../reference-model.md) once made the same mistake, and [another of the recorder's models](rows-differ-in-the-last-record.md) a like one.

## Fix

None in the product. The model now keeps such a row whole, and demands the cells that it had before the undo. With that the story passes. So do 107 small stories with many undos, of which the old model fails one in the same way.

Five writes show the case on real processes: a file, a deletion, a file with `overwrite_edits`, a patch and the undo. They were played with 5 and with 40,002 rows, and read by a lookup, an export, the held edits and the history.
The row stayed whole through a patch, a merge of another key, an added column and a purge, and came back so with a restore or an undo. It followed the file again at a repeat, a new file and a merge that named it.
Without the deletion, or with a clear before the patch, it followed the file at once.

## Cost

None.

## Test

`EarlierEditsTest.patchStaysWholeWhenAnUndoBringsBackItsRowsDeletion` has those five writes, and is older than the changes that were suspected.
