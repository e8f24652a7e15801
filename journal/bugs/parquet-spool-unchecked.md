# A Parquet upload committed what the builder's disk gave back

Names: core3-2, core3-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

One write of the builder's scratch file was lost on a thin volume. The upload got 200, with its digest checked, and 513 of 20,000 rows had other values.
On a failed disk Parquet uploads got 500. On a nearly full one they got 507 at each retry, though another builder had room.

## Cause

The scratch file was never synced and had no checksum, and digests are of the bytes on their way in. It was also outside the builder's handling of its disk.

## Fix

`Spool` ends each 4 KiB block with a salted CRC-32C, and checks it at each read. Any failure of that file gives 503, or 507 if the disk is full, and marks the builder as unsound, so the retry goes to another.
The first upload that meets a full disk still gets 507, as docs/operations.md says, and the Java client doesn't retry that by itself.

Other local files were read for the same mistake. The copies' files, the spilled ones too, are checked piece by piece as they are read, and exports are synced.
The command line's copy of a pipe, which it makes for an upload in one request, was neither. It is now synced, so a lost write ends the command. Rot after that is not noticed, as in any file that a user uploads.

## Cost

A checksum and one more copy of each Parquet byte, on the way in and out (not measured). A sync of a pipe's copy.

## Test

`ParquetTest.blockThatTheDiskLostIsItsFailureAndNeverRows`, which fails with the check taken out, and `folderThatCantBeWrittenIsTheDisksFailure`. The tester's two scripts pass.
`SourceTest` has the sync of a pipe's copy. It and the second Parquet test were seen to fail with their fixes taken out.
