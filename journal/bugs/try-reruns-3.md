# A refused file ended the record of a committed run

Names: try-reruns-3
State: fixed. No release had it

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A file's merge committed, and its reply was lost. A colleague merged. The job's next download was empty, and was refused. The one after that had the first bytes, which were committed again over the colleague's.

## Cause

Any other bytes at the path ended the record, before they had written anything. It came with the fix of [feed4-5](feed4-5.md).

## Fix

That rule is gone. If the first bytes come back after a later run that has no outcome, the command asks the cluster whether that one committed. A `--from` in one request keeps its record too, since its request may still commit. See [the rules](../reruns-of-commands.md#what-is-known-and-what-is-refused).

## Cost

If neither run committed and others have written, the first bytes exit with 8.

## Test

`RerunTest.aRefusedFileAtTheSamePathDoesNotMakeTheRerunANewUpload`, which failed before the fix.
