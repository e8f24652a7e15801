# A purge ended the history that could have mended a lost file

Names: try2-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The store lost the data file of a table's last upload. A purge got 200. The undo, which mends such a table, then got 410.

## Cause

A file without deleted rows or differences keeps its objects, so the purge never read it.

## Fix

Such a purge reads all of the table from the store, past the caches, and gets `table_damaged` if anything is gone or has a bad block. One that writes the file anew reads it anyway.

## Cost

That purge reads the whole table. To purge a damaged table, undo, overwrite or drop it first.

## Test

`LostFilesTest.purgeOfADamagedFileIsRefusedAndLeavesTheUndo`, whose four cases failed before the fix.
