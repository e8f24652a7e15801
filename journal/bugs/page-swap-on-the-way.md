# A swap can overtake the page's change of a column or of its rule

Names: page-swap-on-the-way
State: open

## Who found it

The model that fixed [page-swap](page-swap.md), of which it is the remainder.

## How it showed

The page checks that a name still means its column, and then sends a removal, a rename or a rule. If a swap is committed in between, the request meets the other column.
The page notices that afterwards and says so. It offers to undo a removal or a rename, which loses nothing.

## Cause

`POST T/columns` takes no condition, and `settings_tag` doesn't cover the names of columns that have no rules.

## Fix

It needs a condition that the committer checks, and so a new field in `Operation.ChangeColumns` and `Operation.Configure`, behind a level. That was not built.

## Test

In `swaps.js`, "sets no rule on a column that a swap has given the name on the way" is marked `todo`. "offers to undo a removal that a swap has overtaken" shows what the page does meanwhile.
