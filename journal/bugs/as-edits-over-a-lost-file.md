# A file was saved as edits over a lost file

Names: suspected (UploadWorkflow.commitAsEdits)
State: fixed

## Who found it

A tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

On a cluster whose builder also serves, the store lost the file of a table of 600,000 rows. An upload with `as_edits=true` was confirmed as version 2. With 30,000 rows the builder read the store, and refused.

## Cause

[The check of the files that a version keeps](commits-on-lost-files.md) came after the branch for edits, and the comparison read the builder's own disk.

## Fix

The comparison ends by asking the store for the last byte of each of the table's files, in a dry run too. The same case on the cluster now gets `table_damaged`.

## Cost

One small read for each of the table's files. Not timed.

## Test

`HandEditsTest.editsOverALostFileAreRefusedThoughTheBuilderHasIt`, which failed before the fix.
