# A drop ended the versions that are kept for a week

Names: kept-versions-end-at-a-drop
State: fixed

## Who found it

A model that compared the manual with the promises. Another model fixed it.

## How it showed

A day after a drop, the versions before the table's last three files got 410. The manual had been given that exception.

## Cause

A dropped table's base listed no kept versions, and the cleaner forgot its name after the history.

## Fix

They stay listed, with their files, through a drop and the making of a new table. The name is forgotten only once they have expired, and counts as restorable until then.

## Cost

Those files take their room for up to a week after a drop, and not a day. A purge ends them at once.

## Test

`KeptVersionsTest.keptVersionsOutlastADrop` and `droppedNameIsForgottenOnlyOnceItsKeptVersionsHaveExpired`, which failed before the fix. The simulation's model no longer excuses a drop.
