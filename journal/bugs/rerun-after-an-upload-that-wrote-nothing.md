# The rerun of an upload committed twice, after another upload that wrote nothing

Names: connect-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Upload A committed and lost its reply. Upload B was killed before its file arrived. A colleague merged a row. The rerun of A committed again, and erased the merge.

## Cause

A later replace ended the earlier records as soon as its content was fingerprinted. `--restart` likewise ended every record with the same options, whatever its file. And `--part-size` was one of those options, so a rerun with another size was a new upload.

## Fix

Only a commit that a run has seen ends other records. `--restart` ends only those of its own file. If the later upload has no outcome, and the table shows that it may have been committed, the rerun exits with 8. A rerun takes the first run's size of parts.

The script connect-6 loses the first reply to `/replace`, which is now the one that [fixes the base](pipe-read-before-base.md), so it gives no verdict. A copy that lets that request pass is right, and wrong on 96c6bcdd.

## Cost

Records without an outcome stay until the user's next replace is known to be committed.

## Test

`RerunTest`: `anUploadThatWroteNothingDoesNotMakeTheRerunANewOne`, `aRerunAfterAnUploadThatMayHaveReplacedItAsksWhatIsMeant` and `anotherSizeOfPartsMakesNoNewUpload`. Each failed with its part of the fix taken out.
