# The advised rerun of a committed upload erased a later merge

Names: try30-3
State: fixed

## Who found it

A tester of the fix of try27-1. Testers and fixers are models.

## How it showed

An upload committed, lost its reply and exited 8. Somebody merged a row. The rerun said that the table was replaced since, and committed the file again.

## Cause

The command went by `replaced_at`, which a merge raises too.

## Fix

If that has risen, `LaterUploads` reads the history since. Edits and merges leave the earlier outcome standing. Commits that have left the history, by age or a purge, still count as a replacement.

## Cost

Such a rerun reads the history since its upload.

## Test

`UploadTest.rerunOfACommittedUploadKeepsALaterMerge` failed before the fix.
