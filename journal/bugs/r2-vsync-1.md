# Sync committed the same files in another order if one of them had a key twice

Names: r2-vsync-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Under `duplicates=last`, an undone export came back under new names. After an added column, the pass failed. Both are remainders of r1-vsync-4.

## Cause

Any duplicate key was taken for a sign that the files' order counts, even one within a file. Any other refusal of the dry run failed the pass.

## Fix

The order counts only if the files also share a key, which shows when their own counts of keys add up to more than that of all. Files that the table would refuse in any order count as unchanged.

## Cost

A dry run for each file, only when the same files come in another order and have differing duplicates.

## Test

`SyncWritersTest.orderOfFilesThatShareNoKeyIsNoChangeThoughOneHasAKeyTwice`. Each of its two cases failed with its part of the fix taken out.
