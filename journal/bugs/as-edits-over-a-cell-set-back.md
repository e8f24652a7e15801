# A file that was saved as edits overwrote an edit that set a cell back

Names: try24-1
State: fixed

## Who found it

A tester of the fix of core5-1. The tester and the fixer are models.

## How it showed

An export had 12.00, and was saved with 9.99. A patch set 12.00 again. The same export, saved once more, got 200 and put 9.99 back.

## Cause

`HandEditing` compared a cell's values, and never asked whether an edit after the base held it.

## Fix

A cell that the file changes conflicts if a later edit holds it with another value than the file's. The simulation's model demands the same.

The tester proposed to count only patches. But a put can set a cell back too, and its entry doesn't tell that from a put that repeated the cell. So both count.

## Cost

A file that changes a cell of a row that someone has since put whole gets 409, where it used to be merged. The changelog has the step. No format changes.

## Test

`HandEditsTest.cellThatALaterEditSetBackIsAConflict` failed before the fix. `removedRowConflictsWithALaterPutOfTheSameValues` lost its last two lines, which demanded that a file overwrite a later put.
