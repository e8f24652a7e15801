# A colleague's merge was taken for the commit of a run that was refused

Names: try-reruns-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A `--from --overwrite-merges` in one request was refused, and that reply was lost. A colleague merged once. The next run overwrote that merge, and exited with 0.

## Cause

The command knew only that the key had an outcome, and so left one commit of the history out of its count.

## Fix

`idempotency_key_reused` names the key's upload, and the command leaves out only the commits of uploads that are named so. See [the rules](../reruns-of-commands.md#what-is-known-and-what-is-refused).

## Cost

A few more requests after a run without an outcome. A cluster of 0.4.0 names no upload, so there a merge or an overwrite in one request takes its own lost commit for another's, and exits with 8.

## Test

`RerunTest.aColleaguesMergeIsNotTakenForTheCommitOfARunThatWasRefused`, which failed before the fix.
