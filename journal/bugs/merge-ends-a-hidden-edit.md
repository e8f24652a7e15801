# The undo of a column's removal came back without an edit that a merge had ended

Names: test-core-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A price was patched, and its column was removed by mistake. A feed took the row out and listed it again. The undo of the removal got 200, and the price was empty. No merge had counted an edit.

## Cause

The edits of a removed column keep no row from going, so that no row shows for an edit that nobody can see. They went with their row as if they had settled, and the undo didn't look.

## Fix

The undo gets 409 and names the keys. `HiddenEdits` compares the edits at the column's last removal with today's, and asks the trail whether a merge ended those that are gone.
A put, a deletion or a clear of the key gives the edit up, as it would have with the column there, and the undo then passes. A restore keeps the edit.

The undo of a removal outlasts the history, and so the evidence. My first version therefore refused it after a day if any merge had followed, which on a table with a feed would have stranded the column.
Now such an edit counts as ended and not as settled, and level 7 records the last merge that ended any edit while a column was removed. Without such a merge the undo reads nothing, and passes at any age.

I didn't keep the edit in its entry. If the row is still out at the undo, the edit would have to bring it back, and a change of columns moves no row. An entry that holds a cell of no row is also new to every reader, and to nodes of 0.4.0.

Deletions, clears and expiry end a key's edits whether or not their column shows, so they lose nothing that the undo owes. A file that ends such an edit is no longer a repeat, so it ends the undo as any new file does.

## Cost

The undo is refused, though perhaps nothing was lost, if a merge since ended any edit and either the removal has left the history or the table then had more than 256 MiB of edits. At level 6 any merge counts.
It is refused again if the put or deletion that gave an edit up has settled, until the key is cleared. The table's writes wait while the edits are compared. A base has one more number at level 7.

## Test

`RemovedColumnsTest.undoIsRefusedUntilTheEditsThatAMergeTookOutAreGivenUp` failed without the fix. Its two neighbours have the undos that must pass, and `MergeOmissionsTest` has both levels.
`ColumnStory` demands the refusal in every seeded story, and `FeedHistoriesTest.soDoMergesThatTakeRowsOutWhileAColumnIsRemoved` aims at it.
