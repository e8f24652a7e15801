# A sync that started in a container deleted the files of another that shared its spool

Names: spool-shared-by-containers
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model fixed it.

## How it showed

The other's pass failed, and a later one had to fetch its source again.

## Cause

A file's owner was told by its process id, which counts only within one namespace.

## Fix

Each pass holds a lock beside its files. Only files whose lock is free or gone are deleted.

## Cost

The spool's file system must have locks. A sync of an earlier release that shares the spool may lose one pass.

## Test

`SpoolTest.startDeletesOnlyTheFilesOfTheDead`. It failed with the fix taken out.
