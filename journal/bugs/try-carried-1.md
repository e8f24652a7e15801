# `undelete` refuses the exact row once a column that its deletion's commit changed is removed

Names: try-carried-1
State: fixed

## Who found it

A tester, which is a model, in [the fix of `undelete`](rules4-3.md).

## How it showed

One batch patched a cell and deleted the row, whose other cell broke a rule. That column was then removed. The put of exactly that row with `undelete=true` got `rule_violation`. Nothing was lost, and no row passed the rules wrongly.

## Cause

The deletion's fingerprint covered all columns that were shown then. For one that has been removed since, `DeletedRow.hasRowOf` took the cell from before the commit, so no put could match.

## Fix

The deletion has a fingerprint for each cell, and a put is compared in the columns that are still shown. A model made this change of level 7's format.
Fingerprints of only the changed cells would be smaller, but a put or a clear changes cells without reading them.

## Cost

A deletion that follows an edit of its key in one commit has 5 bytes for each cell with a value and 1 for each empty one, in place of 9 in all.

## Test

`ManyEditsTest.rowThatWasPatchedInItsDeletionsCommitComesBackOnceThatColumnIsRemoved` failed without the fix.
