# An upload from a pipe erased edits that were saved while it ran

Names: conn1-1, pipe-read-before-base
State: fixed

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

`dump | almanac upload T - --overwrite-edits` erased an edit that was saved 10 s after it began, and so did `--on-clash file`. It took CSV whose first bytes came late, JSON Lines, or `--idempotency-key`.

## Cause

The command read the pipe's first bytes, or copied all of it, before its first request, and the first request fixes the base. The Java client likewise read a large file for its checksum and digest first.

## Fix

Before reading, the client offers a digest that no file has with `same_as`. That is refused, and binds the base to the idempotency key, as an upload that is cut short does. `merge` now takes `same_as` for this. A pipe that may be CSV also has its upload in parts opened first, which is aborted if it turns out to be Parquet. Declaring `base` was dropped, since it changes what happens to earlier edits.

At first a file under 4 MiB was still read before that, and the offer to save an export as edits came first. Another model closed both gaps.

## Cost

One more request, which the cluster counts as a refused upload, for a pipe, any file on a disk, or 4 MiB or more in memory. So a small file takes two requests, and each writes to the table's pointer. Two public methods, `beginReplace` and `beginMerge`.

## Test

`UploadTest.anEditThatIsSavedWhileAPipeFillsStays` and `RetriesTest.largeFilesBaseIsFixedUnderItsKeyBeforeItIsRead`. `ExactnessTest.smallFilesBaseIsFixedOnceBeforeItIsRead`, `RerunTest.theBaseIsFixedBeforeAFileIsComparedWithTheExportThatItIsNamedAfter`, and the small files of `RetryMatrixTest`, which must now keep their base. Each failed with its part of the fix taken out, but for the matrix, which was not run so.
