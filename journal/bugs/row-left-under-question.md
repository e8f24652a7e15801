# A value ran shortcuts if its row had left while a question was open

Names: page-focus-after-question
State: fixed

## Who found it

The model that fixed its kin, by reading the code. A browser test on a real node then showed it.

## How it showed

A colleague deleted the selected row while a question was open. After the answer, `nina` and Enter added the row `ina`.

## Cause

The cell that was to get the focus back was gone, so the keys went to the page, where `n` adds a row.

## Fix

If nothing has the focus after a dialog, what held that element takes it. The grid then says that the cell has left, as it does without a question.

## Cost

None.

## Test

In `typing.js`, "runs no shortcut for a value whose row left the list while a question was open", which failed before.
