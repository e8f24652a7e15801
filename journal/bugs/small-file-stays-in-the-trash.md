# A purged file stayed in the trash while larger ones kept coming

Names: r3-ops-5
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

Another table's replaces freed more than `delete_mib_per_second`. A purged row was still in a store node's trash over 20 minutes after the erasure had ended.

## Cause

The largest file always went first, and the trash never emptied.

## Fix

The oldest goes first. The pace already rises so that all which is there goes in 20 minutes.

## Cost

None.

## Test

`TrashTest.laterFilesDoNotOvertakeASmallOne`.
