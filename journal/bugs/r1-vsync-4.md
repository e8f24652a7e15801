# `almanac sync` commits the same files again if their new names sort in another order

Names: r1-vsync-4
State: open

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it showed

A prefix got the same files under random names, and sync committed them over an undo. It is a remainder of sync-resends-the-same-bytes.

## Cause

`BucketOrigin` joins the files' digests in the order of their keys.

## Fix

None was tried, for lack of time. Sorting the digests is right only where the order can't change the table, and it can when the first or the last of duplicate keys wins.

## Test

`SyncWritersTest.sameFilesUnderNamesInAnotherOrderMakeNoVersion` is expected to fail.
