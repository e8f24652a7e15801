# A withdrawn file was committed after the sync had called the table current

Names: test3-clients-4
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

A pass sent a file to a paused builder, and was killed. The source went back to the last file, and a pass exited with 0. The builder woke, and the withdrawn file went live until the next pass.

## Cause

That pass forgot the withdrawn file's base, but kept the note's first word, on which the waiting upload was conditional.

## Fix

A pass that forgets a base also changes that word.

## Cost

None.

## Test

`SyncTest.fileThatWasWithdrawnIsNotCommittedAfterALaterPassHasFoundTheTableCurrent` failed before the fix.
