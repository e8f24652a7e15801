# One odd file, sent twice, cost an edit that was saved again in between

Names: core1-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file had 12.00, and a patch set 9.99. An export was uploaded by mistake, the row was put again with 9.99, and the export was sent again. The next usual file brought 12.00 back, and counted nothing.

## Cause

The second save made void the note that held the value from before the agreement. The rule then took that value from the previous file, which was the odd one, so the usual file passed for a source that had moved on.

## Fix

A void note's value from before now lasts until an upload meets the key. If the place has the last file's value and this file has it too, the new agreement takes that value on. Its hours still start anew.

An entry can't tell a second put from a clear and a put, so the value outlasts a clear too. Compaction and purges therefore keep such a cleared entry until the next upload, and a purge keeps the value as a fingerprint.

A rule without state was tried first: never settle on a new value if the value from before is the edit's own. It fails the worked history "a put ends a deletion that would never settle", and was dropped.
It would also have closed [a case that stays open](edit-that-repeats-an-odd-file.md).

## Cost

No format changes. A key that was cleared after a file agreed with it keeps its entry, and through a purge a fingerprint of the old value, until the next upload.

## Test

`EarlierEditsTest.oddFileCostsNoEditThatIsSavedAgainBetweenItsSendings`. Its first four orders were seen to fail before the fix; the others were added with it. The reference model follows, in `Place.succeeding`.
