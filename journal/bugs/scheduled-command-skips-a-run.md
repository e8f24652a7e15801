# After a lost reply, the next run of `--from` loaded nothing

Names: scheduled-command-skips-a-run
State: fixed. No release had it

## Who found it

An independent tester, which is a model, and which also fixed it.

## How it showed

A replace committed, and its reply was lost. The job's next run within a day exited with 0 and a remark, and never started the command. After a merge, every run with new output exited with 8 for up to a day.

## Cause

The fix of audit-2 took every later run of the command for a retry.

## Fix

The command always runs, and only the same bytes make it a retry. See [the decision](../reruns-of-commands.md#only-the-same-bytes-are-a-retry).

## Cost

A merge into a table that others write to exits with 8 after a lost reply, since it could erase [their merges](feed4-2.md). Schedulers should pass `--restart`.

## Test

`RerunTest.aCommandsNextRunIsLoadedThoughTheLastOneLostItsReply`.
