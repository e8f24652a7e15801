# Some S3 servers never deleted anything

Names: report-9
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

On a server that wants `Content-MD5` with `DeleteObjects`, every deletion got 400. The bucket only grew, and purged rows stayed.

## Cause

The SDK sends a CRC32 in place of that header.

## Fix

The SDK's `LegacyMd5Plugin` adds the header, and the CRC32 stays. Deletions that keep failing for any reason are also a trouble of their own, "delete from the bucket".
The fix was tried on a stand-in and on SeaweedFS, not on MinIO or Amazon's S3.

A node's own disk had a sibling of this. A store's file, or one in a trash, that the disk wouldn't delete was reported once and left until a restart. It is now tried until it goes, and is the trouble "delete a file" meanwhile.

## Cost

An MD5 of each deletion's list of keys.

## Test

`S3FailureTest.aDeletionCarriesTheMd5ThatOlderServersDemand` and `deletionsThatKeepFailingAreATroubleOfTheirOwnUntilOneSucceeds`. For disks, `TrashTest.aDeletionThatKeepsFailingShowsAndIsTriedUntilItSucceeds`.
