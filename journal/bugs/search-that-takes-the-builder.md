# A few searches with `contains` stalled other tenants

Names: rights-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Eight exports that looked for 15,000 letters in cells of 1 MB held a builder's threads for over 30 s, also after their clients had gone.

## Cause

`String.contains` can take the cell's length times the text's.

## Fix

`TextSearch` takes one pass, and still uses the JDK's vector search for the text's first eight characters. An export already stopped at its next slice once its client had gone; the slices were just that slow.
A filtered export of 12 million rows, cut after 0.3 s, now used about a seventh of a whole one's processor time, in two runs on a busy machine.

## Cost

None was measured.

## Test

`RowFilterTest`, whose second case would compare trillions of characters without the fix. The tester's script passes.
