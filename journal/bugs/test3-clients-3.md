# The sync loaded a download that was damaged in its spool

Names: test3-clients-3
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

One bit of the spooled file changed while the source was watched. The table got a wrong price, and later passes called it current.

## Cause

The digest was taken as the file was written, and the request's checksum from what the disk gave back.

## Fix

Each spooled file is read once more just before it is sent, and must have its digest. The pass fails otherwise, and the next one downloads it again. Damage between that read and the client's own is not noticed.

## Cost

One more read and hash of each file.

## Test

`SyncTest.fileThatIsDamagedInTheSpoolIsNotLoaded` failed before the fix.
