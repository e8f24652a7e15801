# A merge without a column ended an earlier merge's hold on it

Names: java4-1
State: fixed

## Who found it

An independent tester of 0.4.0, which is a model. Another model fixed it.

## How it showed

A merge set a price. The column was removed, the key was merged again, and the removal was undone. An older file then overwrote the price, and counted nothing.

## Cause

A key has one stamp. The second merge's said that it lacked the column, although its row carried the first merge's cell on.

## Fix

A stamp lacks only the columns that the one beneath it lacked too (`MergeStamp.over`). The same holds where an undo puts later merges' stamps on those that come back.
A merge is built again if another merge or a repeat changes that answer before its commit. No format changes, so this holds at level 6 too.

## Cost

A merge that lacks a column, as all do while one is removed, looks its keys up in the stamps.

The cell stands for the later merge's hours, and so can stand longer than its own merge would have, also if that one's hours were over. That is [a bug of its own](carried-cell-outlasts-its-merge.md). A replace that keeps it counts it in `kept_merged_rows`.
To test the earlier merge's hours instead would lose its cell to a replace that was open across both. A time for each column would be exact, but a replace could then both keep and overwrite one row, which its reply and its list can't say.

## Test

`MergeOmissionsTest.mergeStandsForItsCellThoughAnotherCameWhileTheColumnWasRemoved` and `soItDoesOnceAnUndoHasBroughtItBack`. The reference model has the rule as `Merges.carriedOnBy`.
