# A small Parquet file ended the builder, or got 500 for ever

Names: files-3, files-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

45 KB of Parquet with a million wide rows ended the builder. 3.5 KB with over 48 MiB of rows got 500.

## Cause

The quick way for small bodies gathered all their rows before it looked at the size.

## Fix

It gives up as soon as the rows pass what a pack takes, and the file goes the long way, with its quota and its bounded memory. So it also sorts no more than that without a permit.

## Cost

A small body with many identical rows may now go the long way.

## Test

`SwellingFilesTest.smallParquetFileWithLargeRowsIsTaken`, which got 500 before the fix.
