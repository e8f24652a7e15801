# An error page between two passes made a synced file erase a newer merge

Names: try-reruns-7
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A pass read a file and failed. A colleague merged. The next pass got a maintenance page with status 200, which was refused. The third loaded the file over the merge.

## Cause

The note held one base, which any other bytes replaced.

## Fix

The note holds a base for each file since the last commit. It has 1,024 characters, so when it is full, a base from the middle goes. A page with the time in it therefore pushes out neither the file from before the outage nor a recent one.
The newest base comes first, which is the one that release 0.4.0 reads.

## Cost

A file loses its base if about seven other contents came before it and as many after it, with no commit in between.

## Test

`SyncTest.fileKeepsItsBaseThoughRefusedPagesComeInBetween`, which failed before the fix. It replaces the case of `fileThatComesBackAfterAnotherWasSeenTakesANewBase` that demanded a new base after a refused file.
