# A table of 500 columns could not be merged with `delete_column`

Names: suspected refusal
State: fixed

## Who found it

A tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

The merge got 400 `invalid_csv`: the header is over the limit of 500 columns.

## Cause

The readers counted the delete column, which is not stored.

## Fix

With `delete_column`, a CSV, JSON Lines or Parquet file may have 501 columns, at the server and where the command line cuts it. It was seen right on a cluster for CSV, also in parts, and for JSON Lines. Parquet was not run.

## Cost

None. The stored fingerprint of a file's dialect is unchanged.

## Test

`MergesTest.deleteColumnIsNotCountedAmongATablesColumns`, which failed before the fix.
