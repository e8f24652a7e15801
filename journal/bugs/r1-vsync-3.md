# `almanac upload` misses a file that is added while the only file of a folder is sent

Names: r1-vsync-3
State: fixed

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

A folder had one file when its upload began, and got a second during the transfer. The command exited with 0, and the table lacked the second file's rows. It is a remainder of upload-of-a-growing-folder-or-input.

## Cause

`Delivery.inOneRequest` lists the folder again before the request that both carries the file and commits it. That way is taken by Parquet, JSON Lines, a small CSV, and any CSV under `--idempotency-key`.

## Fix

A model fixed it. A folder always goes in parts, so it is listed again after its last byte and before its commit. The run's record says which way it went, and a rerun goes the same way. So an earlier release's run, or one that named the file itself, still has one outcome.

## Cost

A few more requests. A folder's only Parquet or JSON Lines file is sent even if it is the table's last file. A key that was used for such a folder is refused for the file by its own name. This fix brought r2-vsync-2.

## Test

`RerunTest.aFileThatIsAddedWhileTheOnlyFileOfAFolderIsSentKeepsItFromCommitting` and `aFoldersOnlyFileHasOneOutcomeUnderEitherName`. The first failed with the fix taken out. The second guards what held before it.
