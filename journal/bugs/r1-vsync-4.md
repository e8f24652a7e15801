# `almanac sync` commits the same files again if their new names sort in another order

Names: r1-vsync-4
State: fixed

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

A prefix got the same files under random names, and sync committed them over an undo. It is a remainder of sync-resends-the-same-bytes.

## Cause

`BucketOrigin` joins the files' digests in the order of their keys.

## Fix

A model fixed it. The stamp has a second digest, of the sorted digests. The same files in another order make no version. Under `duplicates=first` or `last` the order may choose another row, so a dry run without that option first tells whether any key has differing rows. Only then are the files committed.

## Cost

That dry run.

## Test

`SyncWritersTest.sameFilesUnderNamesInAnotherOrderMakeNoVersion` and `orderThatChoosesAnotherOfAKeysRowsIsAChange`. Each failed with its part of the fix taken out.
