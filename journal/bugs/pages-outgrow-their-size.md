# Pages were up to six times their stated size

Names: pages-outgrow-their-size
State: fixed

## Who found it

A tester, which is a model. Another model repeated it on real processes, and fixed it.

## How it showed

The tester saw a page of 9.6 MiB, where the manual says about 8. Rows of quotes gave 16 MiB, and rows of control characters 48.

## Cause

A page was sized by its cells as they are stored, without JSON's escapes. One of held edits also ended only between reads of up to 16 MiB.

## Fix

Rows, changes, held edits and reports count their escapes, and end with the item that passes 8 MiB. A commit is still listed whole.

## Cost

One more pass over a page's bytes. Not timed.

## Test

`PageSizesTest`.
