# A pipe that stopped inside a cell made a table

Names: test3-clients-5
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

`printf 'id,price\na,1999\nb,29' | almanac upload acme/prices -` stored 29, though the manual says that piped CSV must end with a line break.

## Cause

The command demanded that only for a merge or with `--expect-rows`.

## Fix

It demands it of every pipe without `--whole`.

## Cost

A script that makes a table from a pipe without a last line break needs `--whole`.

## Test

`RerunTest.aPipeThatIsCutInItsLastCellMakesNoTable` failed before the fix.
