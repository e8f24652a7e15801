# A change of `merge_hours`, or a purge, ended an export's protection

Names: try-stores-4
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A table had an edit, an export, and then a merge whose hours ended. Once `merge_hours` was raised, the export overwrote the merge. After a purge it did too, and the next nightly file settled the edit.

## Cause

A change of the hours notes which merges had lapsed, so that none stands again. That note also overruled the known age of a file. A purge deleted the record of the exports.

## Fix

A merge that came after an export, or after the writing of a sync's file, stands against it whatever that note says (`Standing.lapsedFor`). A purge keeps the record, as it keeps the digest in a sync's note.

## Cost

The digests of up to 16 whole exports outlast a purge, and `docs/run/erasing.md` lists them. A purge still erases the key of a removal whose hours have ended, so an older export brings that row back.
A merge from shortly before a sync's file was written doesn't stand against it, if its hours had ended before they were changed.

## Test

`OldFilesTest.exportIsRecognisedAfterAChangeOfMergeHoursOrAPurge` and `SyncTest.fileKeepsTheMergesThatFollowedItsWritingAfterTheirHours`, which failed before the fix.
