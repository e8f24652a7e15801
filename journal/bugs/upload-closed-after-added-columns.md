# An open replace was given up after two added columns

Names: upload-closed-after-added-columns
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A replace was opened, a column was added, a large part came with that column, and another column was added. Once the history had passed, the commit got `upload_closed`.

## Cause

The part was compared with row files from after the upload's base, and kept only their numbers. The cleaner keeps only the base's files for an open upload.

## Fix

A file is compared only with row files that its base has.

## Cost

Such a file is stored whole, unless it turns out to be a repeat.

## Test

`DifferencesTest.soDoThoseThatCameBetweenTwoAddedColumns`, which failed before the fix.
