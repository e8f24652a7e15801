# A long-dropped table vouched for any store

Names: ops1-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A cluster with a table whose history had passed started on empty store folders, and confirmed writes. With the real disks back, those tables were damaged.

## Cause

An unmarked store passed if any of the first eight snapshots could be read. A forgotten table's snapshot lies in its pointer, so it always can.

## Fix

Such snapshots are left out. A map that has no others counts as one without tables, and takes only an unmarked store that is empty.

## Cost

A map whose tables are all forgotten refuses its own store if that has lost its mark and still holds garbage.

## Test

`InquestTest.tableThatNeedsNoObjectVouchesForNoStore`, which failed before the fix.
