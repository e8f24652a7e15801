# A failed recovery could not always be run again

Names: backup-2, leads-11
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

After two attempts from a damaged folder, a recovery from a sound copy left a cluster that refused to start. After a taken port failed the last step, the same command advised starting over, and its remarks were never printed.

## Cause

An attempt saved segments under its version before it checked any object, and an attempt from another folder could choose a lower one. The recovery counted as finished before the nodes were started.

## Fix

The backup is checked whole, and on one machine the ports too, before anything is written. The version passes every segment in the store. The mark of an unfinished recovery names the backup's line, and another line's is refused
while the store holds objects. The remarks come before the start. If the start itself fails, the error and a second `recover` both say to run `almanac up`.

A cluster that the earlier build left refusing must still be emptied and recovered again. Its backup is unharmed.

## Cost

A recovery reads the backup once more.

## Test

`BackupTest.failedRecoveryCanBeRunAgainFromAnotherCopyOfTheBackups`, which failed before the fix. The refusal of another line has no test.
