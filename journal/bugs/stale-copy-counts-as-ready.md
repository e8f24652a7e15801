# A stale copy made the last current one safe to stop

Names: full-3
State: fixed

## Who found it

A tester, which is a model, named the lead. Another model showed it on a cluster and fixed it.

## How it showed

One of two serving nodes had no room for a table's next file, and kept answering from the old one. The other was `safe_to_stop`.

## Cause

Only copies without any view were reported as loading.

## Fix

A copy that is behind and whose answers are labelled `stale` is reported too, whatever holds it up.

## Cost

A rolling restart waits while a table has no current copy on another node.

## Test

`TrueStatusTest.copyThatAFullDiskKeepsStaleStandsInForNoOther`.
