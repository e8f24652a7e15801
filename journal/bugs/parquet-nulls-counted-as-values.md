# A Parquet column with only nulls in one row group was called damaged

Names: files-11
State: fixed

## Who found it

An independent tester, which is a model. A second model fixed it, and a third checked the fix and wrote this.

## How it showed

A file from fastparquet, which DuckDB reads, was refused.

## Cause

The checks of a page counted nulls as values, so they went on to judge the writer's padding.

## Fix

A page is checked only as far as its values go. Dictionaries of booleans, which got the same refusal, are read too.

## Test

`ParquetTest.emptyPagesAndDictionariesOfAnyTypeAreRead`.
