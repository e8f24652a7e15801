# On SeaweedFS a purge erased nothing in segments

Names: upkeep-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After a purge, `erasure.pending_tables` fell to 0, and a plain `GET` of the old segment still returned the erased row. No listing showed it.

## Cause

The erased form was saved as `segment/CLAIM/N`. SeaweedFS then turns `segment/CLAIM` into a folder that keeps its bytes. A ranged read of it says that there is no such key, so the cleaner took it for deleted.

## Fix

Later forms are named `segment/CLAIMxN`. The letter sorts after the slash, as the newest form must, and is legal in an object's name, which `_` is not. The cleaner saves each nested form under the new name, reads it back, and deletes the old one.

Tried with curl: deleting the hidden segment does nothing while its folder has a child, and works once it is empty. An empty folder shows only as a common prefix in a listing with a delimiter.
So at its first deletion, and after each of a nested form, the S3 store lists those prefixes and deletes the empty ones. That also finds segments whose nested form was swept long ago.

## Cost

A new stored name, which earlier builds don't read. Each nested form is written once more, and a node's first deletion on S3 lists the segments.

## Test

Two in `ErasedBytesTest`, and `S3ObjectStoreTest.segmentThatItsNestedFormHidGoesWithThatOrLater` on SeaweedFS. All failed before the fix.
