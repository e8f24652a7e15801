# A paused run missed its twin's outcome after a merge

Names: try30-2
State: fixed

## Who found it

A tester of the fix of try27-1. Testers and fixers are models.

## How it showed

A run was paused while the same command committed the file by its digest, and somebody merged a row. It then exited 5.

## Cause

The merge made the last file unknown, so the run dropped the note by which it would have asked for the key's outcome.

## Fix

The note stays if the upload in parts was aborted, as a commit by digest leaves it.

## Cost

One more small request for a file that is sent.

## Test

`UploadTest.pausedRunLearnsItsTwinsOutcomeAfterAMerge` failed before the fix.
