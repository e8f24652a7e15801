# A running sync didn't load a refused export once its stray file was deleted

Names: r2-client-8
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A prefix was refused for its README.txt. After that was deleted, sync waited, and said that the source had no new `_SUCCESS`.

## Cause

The refused listing's marker counted as used, and the README as one of the export's parts. Four doubts shared one message.

## Fix

Only the marker of what was sent counts as used. A README isn't counted as a part. A wider rule brought r2-vlast-1. If parts have gone, the message says so, and names the cure.

## Cost

A prefix from which any other file is deleted still waits until `_SUCCESS` is written again. It is the very listing of an export whose deletion has begun.

## Test

`SyncWritersTest.exportThatWasRefusedForAStrayFileIsLoadedOnceThatIsDeleted`.
