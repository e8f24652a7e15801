# Columns that were added at once passed the quota

Names: rights-3
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

Twelve tables got 450 columns each at once, and their tenant used seven times its `storage_bytes`. Beside it, an undo that had to keep an added column got 507 past the quota.

## Cause

`Growth` listed the kinds of commit that count, and lacked this one. And the undo shared the added columns' check for room.

## Fix

`Growth` is a switch over all kinds. Added columns count what they add to the file and to the edits. A restore and an undo check no room.

## Cost

None.

## Test

`HardQuotasTest.columnsThatAreAddedAtOnceStayWithinTheQuotaOfBytes` and `undoThatKeepsAnAddedColumnGoesOnPastTheQuota`.
