# A file with an export's name undid an edit that a later write had repeated

Names: try6-1
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

Version 2 patched a cell, and version 3 put the row with the same value. A feed named `hosts.v2.csv` was dropped on the page, and the default button stored the old value.

## Cause

The fix of try1-1 asked only if a dry run with a base overwrote an edit. That goes by the edits' versions, whereas `as_edits` goes by values.

## Fix

The dry run is gone. The page chooses `as_edits` only for a table that has no edits at all. Otherwise it asks, with no default answer.

## Cost

One more click for every export of a table that has edits, and one dry run less.

## Test

In `exports.js`, "asks too if a later write has repeated the edit", which failed before. Two tests there and two in `everyday.js` now answer the question, and check the same results.
