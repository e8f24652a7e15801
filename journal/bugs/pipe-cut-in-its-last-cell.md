# A count of rows passes a pipe that is cut in its last cell

Names: pipe-cut-in-its-last-cell
State: open. No fix is known

## Who found it

An independent tester, which is a model, gave the lead. Another model showed it on real processes.

## How it showed

`upload - --expect-rows 1` stored `12` where the writer had died inside `1200`, the last cell of the last row.

## Cause

A pipe's reader isn't told how its writer ended, and the count is right.

## Fix

None is known. The same bytes are a whole file without a last line break, which the manual accepts with `--expect-rows`. To refuse both, as a merge without a count does, would stop jobs that send such files, for a writer that dies within a file's last few bytes.

## Cost

None.

## Test

`RerunTest.aPipeThatIsCutInItsLastCellIsNotSavedThoughItsRowsAreCounted` is expected to fail.
