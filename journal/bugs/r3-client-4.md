# A slow sync merged its file a second time, once a person's tag had come back

Names: r3-client-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A tool tagged each of its merges alike. Between two of them, one sync merged the file. A slower one then merged it again, over the tool's row.

## Cause

The commit's condition was the table's tag, which was the same before and after.

## Fix

The condition is the random word at the start of the sync's note, which never comes back. See [r3-client-1](r3-client-1.md).

## Cost

A sync of this release commits nothing to an earlier cluster.

## Test

`SyncTest.slowInstanceMergesNoFileAgainThoughAPersonsTagHasComeBack`. It failed with the fix taken out.
