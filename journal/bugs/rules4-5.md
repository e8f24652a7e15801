# A deletion expired although a file had its key

Names: rules4-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

In a table with `deletions_expire_in`, a merge removed a key and a person then deleted it. A replace had the key, but the deletion expired all the same. After the merge's hours, the next file brought the row back, uncounted.

## Cause

The rule asked whether the upload had the key after the standing merges were laid over it.

## Fix

It also cancels the expiry where a merge's removal was kept against the file, since that happens only if the file has the key. The same was wrong for a merge after the replace's base.

## Cost

Two promises met here, and the one that lost an edit gave way: such a key's edits no longer stay exactly as they are. No stored shape changes, so it holds at either level, once the builder runs this release.

## Test

`ExpiriesTest.fileCancelsTheExpiryOfADeletionWhoseKeyAMergeKeepsOut`. All four cases failed before the fix.
