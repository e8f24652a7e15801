# One lost reply stopped a piped job that merges and overwrites edits

Names: try-reruns-6
State: fixed. No release had it

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A job piped fresh rows into `upload - --merge --overwrite-edits`, and one reply was lost. The next run committed, and every later one exited with 8, though nobody else wrote. Two lost replies in a row stopped a `--from --merge` too.

## Cause

A bare pipe's record outlasts later merges, since it may be another job's. So the job's own commits counted as those of others. It came with the fix of [feed4-2](feed4-2.md).

## Fix

Once a bare pipe with the same options has committed, the record serves only a rerun with its bytes. The commits of the job's other stopped runs don't count either.

## Cost

Two jobs that share a state folder, a table and their options count as one, unless they use `--from`. The record has a new field, `hasNextRun`.

## Test

`RerunTest.aJobThatLosesRepliesGoesOnWhileNobodyElseWrites`, whose pipe and command failed before the fix.
