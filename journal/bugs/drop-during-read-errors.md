# A drop or an overwrite during read errors gave up history and outcomes

Names: erase-overwrite (fixed), errors-of-one-file (open)
State: open

## Who found it

A model suspected it from the code. Another showed it on a cluster, and fixed the part that can be told from a loss.

## How it showed

The only store node failed every read, and still took writes. A drop and an upload with `overwrite_edits` came meanwhile. After the errors had passed, the earlier versions got 410, and a retry of a saved edit got 404.

## Cause

An object that had failed 60 rereads counted as corrupt, whatever else failed. Those two writes then start from the pointer alone, so that a damaged table has a way out.

## Fix

The rereads count only while the disk gives the folder's `identity` file, past the page cache, and start over whenever it doesn't. So a disk or a mount that is away, or a process out of descriptors, gives 503 for as long as that lasts. So does a lack of permission.

## What stays open

Errors that hit only some files, on every replica, for over a minute, and then pass. Until they pass, the node sees just what it sees of a bad sector. Never to call that a loss would leave a table on a bad sector that can be neither dropped nor replaced.
To keep the unreadable snapshot aside would not end it either: the new table must take writes, and can't tell a retry from a new one while the outcomes can't be read.

## Cost

One more small read each round, while any object is unreadable. If the only store node's disk is dead for good, its tables can't be dropped until the disk is replaced.

## Tests

In `ReadErrorsTest`, `diskThatReadsNothingProvesNoLoss` and `lackOfPermissionProvesNoLoss` fail without the fix. The second is skipped for a user who may read anything. `longErrorsOfOneFileThatPassWereNeverCalledALoss` is expected to fail.
