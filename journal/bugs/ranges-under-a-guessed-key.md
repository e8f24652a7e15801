# A part that came before part 1 had its ranges read by another column

Names: feed4-7
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Part 2 had `last,first,owner` and arrived first. Its range was stored as one address.

## Cause

A new table's key is guessed from each part's first column, and the commit only moved the cells.

## Fix

The commit of a `cidr` table is refused if a part was read under another key, and names `key=`. Answering every early part with `needs_part` would stop the cut files of 0.4.0's clients, which don't send such a part again.

## Cost

Such files need `key=`. Without it, whether they are refused depends on which arrives first.

## Test

`RealFilesTest.rangesThatWereReadUnderAGuessedKeyAreNeverStored`, which failed before.
