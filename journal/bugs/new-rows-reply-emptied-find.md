# The reply to a new row emptied Find under the user's typing

Names: try6-2
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

With 250 ms of latency, a new row, Esc and a search for `web-2` found another row, which got the next value.

## Cause

The reply emptied Find, turned to the new row's page and could move the focus there. The reply to a deletion's Undo did the same.

## Fix

The reply does none of these. The row is noted when the user saves it, so that a small table's filter lets it through and it leads a large table's page.

## Cost

A new row that sorts onto another page, or that is added while a large table shows another key, is not brought into sight. The message still confirms it.

## Test

In `typing.js`, "leaves Find as it is typed" and "leaves the selected cell where it is", which failed before. The keyboard test in `everyday.js` and one in `kinds.js` now empty Find themselves.
