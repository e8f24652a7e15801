# `undelete` refuses the exact row once a column that its deletion's commit changed is removed

Names: try-carried-1
State: open

## Who found it

A tester, which is a model, in [the fix of `undelete`](rules4-3.md).

## How it showed

One batch patched a cell and deleted the row, whose other cell broke a rule. That column was then removed. The put of exactly that row with `undelete=true` got `rule_violation`. Nothing was lost, and no row passed the rules wrongly.

## Cause

The deletion's fingerprint covers all columns that were shown then. For one that has been removed since, `DeletedRow.hasRowOf` takes the cell from before the commit, so no put can match.

## Fix

None was tried. It needs a fingerprint for each cell that the commit changed.

## Test

`ManyEditsTest.rowThatWasPatchedInItsDeletionsCommitComesBackOnceThatColumnIsRemoved` is expected to fail.
