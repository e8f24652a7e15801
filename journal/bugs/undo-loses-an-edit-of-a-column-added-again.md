# An undo lost an edit whose column had been added again

Names: feeds-6
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A wrong file removed a column and ended an edit of it. The row was put, the column was added again, and the file was undone. The edit didn't come back. A merge in the put's place left the cell empty.

## Cause

The undo asked whether the table lacks the column, and not whether the put holds its cell. And a merge was taken to have all the columns that the table has now.

## Fix

It asks the put, as the reference model always did. An added column notes how many merges came before it, so that those don't fit a file which has the column.

## Cost

An undo or a replace over such a merge gets 409 `conflict`. For a column that was added before the upgrade the order is unknown, so any merge since the base counts as one.

## Test

`ColumnChangesTest.undoBringsBackAnEditOfAColumnThatWasAddedAgainAfterAPut` and `mergeFromBeforeAColumnWasAddedAgainDoesNotFitTheFileThatHadIt`.
