# A swap can overtake the page's change of a column or of its rule

Names: page-swap-on-the-way
State: fixed at level 7

## Who found it

The model that fixed [page-swap](page-swap.md), of which it is the remainder. Another model fixed it.

## How it showed

The page checked that a name still meant its column, and then sent a removal, a rename or a rule. If a swap was committed in between, the request met the other column.

## Cause

`POST T/columns` took no condition, and `settings_tag` doesn't cover the names of columns that have no rules.

## Fix

A table's description has `columns_tag`, and a change of columns, a change of settings and a batch of edits take it as `if_columns`. The committer checks it in the swap (`ColumnsTag`). After a refusal the page checks its names again, and goes on if only other columns have changed.

Until the upgrade is finished there is no tag. The page then checks before and after, as it did, and offers to undo a removal or a rename that was overtaken.

## Cost

A field in three messages between nodes, from level 7.

## Test

`ColumnsTagTest`, and in `swaps.js` "refuses … if a swap overtakes it on its way". The case of the rule was expected to fail.
