# `almanac upload` misses a file that is added while the only file of a folder is sent

Names: r1-vsync-3
State: open

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

A folder had one file when its upload began, and got a second during the transfer. The command exited with 0, and the table lacked the second file's rows. It is a remainder of upload-of-a-growing-folder-or-input.

## Cause

`Delivery.inOneRequest` lists the folder again before the request that both carries the file and commits it. That way is taken by Parquet, JSON Lines, a small CSV, and any CSV under `--idempotency-key`.

## Fix

None was tried, for lack of time. A folder could go in parts even when it has one file, but that changes how its reruns and keys are matched.

## Test

`RerunTest.aFileThatIsAddedWhileTheOnlyFileOfAFolderIsSentKeepsItFromCommitting` is expected to fail.
