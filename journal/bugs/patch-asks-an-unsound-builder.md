# Patches of a table without copies failed beside a builder with a bad disk

Names: patch-asks-an-unsound-builder
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it in the simulation, and fixed it.

## How it showed

With no copy of a large table in reach, every patch failed, though one of two builders was sound.

## Cause

A builder then opens the file to find the row. It was chosen without a look at whether its scratch disk works.

## Fix

Builders that are marked as unsound come last, as they do for uploads.

## Cost

None.

## Test

`FailingBuildersTest.patchWithoutACopyGetsItsRowFromABuilderWhoseScratchDiskWorks`.
