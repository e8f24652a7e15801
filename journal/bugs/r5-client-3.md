# `export -o` dropped a file's access list, and opened the file to its group

Names: r5-client-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A file had mode 600 and a POSIX access list that let one user read it. After an export that user couldn't read it, and its group could.

## Cause

With a list, the group's bits of a mode are the list's mask. The export gave its draft those bits, and not the list.

## Fix

The draft gets the file's list before its mode. If the file has none, the draft loses the one that it took from its folder. Both were run on a cluster.

## Cost

A user who can't give the draft the file's group gives it no list either, so the file is then closed to the users that it named. Lists of other kinds, as NFSv4's, are not copied, and were not tried.

## Test

`UploadTest.anExportKeepsItsTargetsAccessList`, which fails without the fix.
