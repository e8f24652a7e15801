# A log's failed group came back as saved, and torn or unmarked records were never wiped

Names: none; suspected beside syncs-3 and upkeep-2
State: fixed

## Who found it

Independent testers, which are models, by reading. A model confirmed it in unit tests and fixed it. It was not shown on a cluster.

## How it showed

After a failed sync and a restart of the process, the group's objects were listed as saved. The content of a torn record, and of a deleted one whose mark could not be written, outlasted every wipe.

## Cause

A page whose write failed stays in memory and looks clean, so the sync at the next start writes nothing, and the scan reads it from memory. The wiper knew only of whole records whose marks had been written.

## Fix

A failed group is cut off the file at once. For a process that died before it could, a start drops each log's last 8 MiB from the page cache, and reads them from the disk.
Writing the last group again was dropped: that can fail on a full disk, and the group is most often a confirmed one.

A start lists all that is not zero in deleted records and in the torn end. The wiper writes each mark again before it zeroes.

Bytes after a header that rotted in the middle of a log are not zeroed. They go when the file does.

## Cost

A restart reads up to 8 MiB of each log from the disk, where it might have had them in memory.

## Tests

Two in `LogFailureTest`, and `LogRecoveryTest.whatATornWriteLeftIsWipedWhicheverByteItLacks`. All failed before the fix. No test shows the dropping of the cache, which takes a device that really fails.
