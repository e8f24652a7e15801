# Sync loaded a half-deleted export whose deleted files had no ending

Names: r2-vlast-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A pass saw two files without an ending and two with one. The first two were deleted, and the next pass committed the rest. The fix of r2-client-8 brought this.

## Cause

Files without a table's ending were taken for strays, and not counted, though they are sent as parts.

## Fix

Only a README goes uncounted.

## Cost

After any other stray file is deleted, `_SUCCESS` must be written again, as the message says.

## Test

`SyncWritersTest.exportOfMixedNamesIsNotLoadedOnceThoseWithoutAnEndingAreDeleted`. It failed with the fix taken out.
