# A file that only had an export's name ended edits

Names: try1-1
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A cell was edited in version 2. A feed or an older export named `hosts.v2.csv` was dropped on the page, and the default button put the old value back.

## Cause

The fix of web-4 chose `base=N` from the name, to make later changes a conflict. But a base also says that the file has seen the earlier edits. A file that was mostly like version N became `as_edits`, which took the old value for the user's change.

## Fix

The name never chooses `base`. The page instead stops an upload whose base at the opening is past N, which keeps web-4 right and ends nothing. It chooses `as_edits` only if the table has no edits, or a dry run shows that the file contradicts none from up to N. Otherwise it asks, with no default answer.

## Cost

Up to one more dry run. One more click for an export in which an edited cell was changed, or whose table has both edits and a later upload.

## Test

In `exports.js`, "ends no edit for a file that only has an export's name" and "asks what a file is", which failed before. A test in `everyday.js` now chooses the base itself.
