# A refused undo of a change of columns suggested a restore that couldn't work

Names: undo-suggests-a-lost-version
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After a recovery, the refusal blamed a new file and named a version that the backup doesn't have. It named a lost version after a purge too.

## Cause

The message went by the start of the table's tenure alone, which a recovery moves as a new file does.

## Fix

It names the restore only while the history has that version. Otherwise it says to change the columns again.

## Test

`RemovedColumnsTest.refusedUndoSuggestsARestoreOnlyWhileTheHistoryHasItsVersion`, which fails without the fix, and `refusedUndoSuggestsNoRestoreAfterARecovery`.
