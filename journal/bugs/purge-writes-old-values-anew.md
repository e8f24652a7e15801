# A purge wrote a cell's old value anew

Names: upkeep-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A cell was patched, the next file had the new value too, and the table was purged. The old value was still in the store, in the clear.

## Cause

When a file agrees with an edit, the notes keep the value from before. A purge copied the notes of all keys but deleted ones as they were, even notes that a later edit had made void.

## Fix

A purge drops void notes, and puts a fingerprint in the place of every value from before. [The entry on erased rows](purge-changes-what-files-do.md) says why it doesn't just drop them.
A table that an earlier build has purged needs another purge.

## Cost

As in that entry. The fingerprint stays until the edit has ended, or a file has clashed with it, and the table is purged again.

## Test

`PurgesTest.valueThatAFileNoLongerHasLeavesTheStore`, which failed before the fix.
