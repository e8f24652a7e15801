# The rerun of a file in one request committed twice

Names: grow-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file of 5 MB committed and lost its reply. A row was merged. The same command saved the file again, and the row was gone.

## Cause

Only CSV files in parts had a bookmark. All others got a new random key in each run.

## Fix

[One key for all runs](../reruns.md), for every size and format.

## Cost

Two synced writes of a small local file for each upload, and a third at its end.

## Test

`RetryMatrixTest.throughTheCommandLine` and `RerunTest`.
