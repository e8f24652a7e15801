# After 1,000 merges that each rewrote the file, versions expired early

Names: many-merges-expire-versions
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it in the simulation, and fixed it.

## How it showed

After 1,010 merges that each changed every row, the table's first version got 410 within minutes.

## Cause

Every base lists the files that its history keeps. To bound that list, a merge dropped the oldest beyond 1,000.

## Fix

Nothing is dropped. While the history has 1,000 such files, merges stay differences and folds wait, as they do beside an open replace.

## Cost

In that time a table's differences can take a few times the room of its file, on the copies and in the quota. A merge that would then pass the quota gets 507.

## Test

`KeptVersionsTest.mergesThatEachChangeAllRowsExpireNoVersion`, which failed before the fix.
