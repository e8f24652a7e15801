# A row that came twice shifted the grid, so that a line's × deleted the next row

Names: conn3-4
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

In a large `ignore_case` table, the user added `WEB-202` while `web-202` was on the page, and declined to replace it. From then on each × took the next line's row, and typed values were shown but never sent. Ranges in another spelling did the same. After "Replace it" the row was listed twice.

## Cause

Since the fix of try6-2, a new key is noted before it is saved, as it was typed. The page looked up both spellings and got one row twice. The grid keeps lines by key and finds them by position, so it had a line less than rows.

## Fix

The grid itself takes each row once, by the key that the row has, whatever it is given. It knows no rules of spelling. A refused key that is no range was suspected of stopping the page's lookups, and doesn't.

## Cost

None.

## Test

In `kinds.js`, the three "keeps each line to its row", which failed before.
