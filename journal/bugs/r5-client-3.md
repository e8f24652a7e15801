# `export -o` dropped a file's access list, and opened the file to its group

Names: r5-client-3, r5-vclient-4, r5-vclient-7
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A file had mode 600 and a POSIX access list that let one user read it. After an export that user couldn't read it, and its group could.

## Cause

With a list, the group's bits of a mode are the list's mask. The export gave its draft those bits, and not the list.

## Fix

The draft gets the file's list before its mode. If the file has none, the draft loses the one that it took from its folder. Both were run on a cluster.

The first fix dropped the list where the user can't give the draft the file's group, which let a barred user read (r5-vclient-4). Now only the list's entry for that group is cleared.
It also gave the C library its paths in UTF-8 whatever the locale, as two older callers did (r5-vclient-7). `Libc.path` now encodes them as Java does. Only the tester's script shows that, since it needs a Latin-1 locale.

## Cost

Lists of other kinds, as NFSv4's, are not copied, and were not tried.

## Test

`UploadTest.anExportKeepsItsTargetsAccessList`, which fails without the fix, and `AccessListsTest`.
