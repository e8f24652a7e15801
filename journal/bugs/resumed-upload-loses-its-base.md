# A resumed upload lost its base, and erased later writes

Names: try27-1, try27-6
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

`almanac upload` was cut off while it compared a large file with the table's last. Somebody else saved a write. The same command then exited 0 and erased that write, where the promise is a conflict, or with `--overwrite-edits` that the edit stays.
If the first run was only paused, it exited 4 although the second had committed the file.

## Cause

The upload that fixed the base was bookmarked only after the comparison, and a cut-off aborted it. The next run opened another, at the present version.
The old base of the commit by digest hid two of the three cases, until [its probe was no longer judged](refusal-of-the-base-probe-for-any-file.md).

## Fix

The bookmark is saved before the upload is opened, and a cut-off aborts nothing. The commit by digest takes its key from the upload's, so all runs share it (`Comparison`).
Only the run that opened the upload fixes that key's base, and notes that it has. A later run that finds no such note sends the parts.
`replaceIfSame` now gets its key's outcome even if the table has had another file since. Without that, a run could not tell that the one before had committed.

## Cost

Two more small requests for a file in parts. A run that is cut off just after opening its upload is resumed by sending the file, even if the table has it. A commit by digest leaves a small state file for a week.

## Test

`UploadTest.runThatIsKilledBeforeItsPartsKeepsItsBase`, `UploadTest.runThatComparesItsFileSharesItsUploadAndLeavesNoneOpen` and `UploadTest.commitByDigestCountsOnlyUntilTheTableIsReplaced`, which all failed before the fix.
