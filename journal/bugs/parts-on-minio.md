# A killed backup's parts stayed on MinIO

Names: hazard4-4
State: fixed

## Who found it

A tester, which is a model, from MinIO's documents. It also read two neighbours from the code. Another model fixed all three.

## How it showed

| Bug | Cause |
|---|---|
| The next backup to a prefix left a killed one's parts, which hold rows | MinIO takes the prefix of a listing of uploads for a whole key |
| A part that was on its way could outlast the abort | An upload was forgotten after one abort, though S3 says that it may take several |
| A backup that stalled could abort the upload of one that started meanwhile | It looked at the lock first, and listed the uploads afterwards |

## Fix

The listing has no prefix, and is filtered. That alone was not enough: after a restart, MinIO (release of 2025-01-20) listed an open upload only under its whole key. So each upload gets a note in `uploads/` before its first part.
A failed upload is aborted again before each deletion and by each later writer, until it is an hour old. Then its note goes. Uploads are listed before the look at the lock.

## Cost

Two more requests for each file of over 16 MiB. Taking the lock lists the open uploads of the whole bucket.

## Test

`BucketPartsTest.nextWriterFindsPartsThatTheServerNoLongerLists` and `partThatOutlastsItsAbortGoesWithTheNextDeletion`, and `BackupTargetTest.backupLeavesThePartsOfOneThatStartedWhileItStalled` and `largeBackupGoesInPartsAndWhatAnInterruptedOneLeftIsDeleted`. The stand-in for S3 now lists as MinIO does. Each failed without its fix.
