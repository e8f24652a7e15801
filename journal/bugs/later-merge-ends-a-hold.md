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

The later merge's stamp notes the cells that it carries on from the one beneath it (`MergeStamp.over`). The same holds where an undo puts later merges' stamps on those that come back.
A merge is built again if another merge or a repeat changes that answer before its commit.

The first fix changed no format, and had the later stamp take the column over. The cell then stood for the wrong merge's hours, which was [a bug of its own](carried-cell-outlasts-its-merge.md). That page has the present rule, and what level 6 does.
To test the earlier merge's hours at the later merge would lose its cell to a replace that was open across both.

## Cost

A merge that lacks a column, as all do while one is removed, looks its keys up in the stamps.

## Test

`MergeOmissionsTest.mergeStandsForItsCellThoughAnotherCameWhileTheColumnWasRemoved` and `mergeStandsForItsCellOnceAnUndoHasBroughtItBack`. The reference model has the rule as `Merges.carriedOnBy`.
