# A table that was dropped while it was described got a false description

Names: table-described-across-a-drop
State: fixed

## Who found it

The checker, in a run of `FaultRunTest` on a crowded machine. A model fixed it.

## How it showed

`GET T` took 3 s and answered 200, with an `oldest_version` equal to its version, no copies and the default settings. The table had been dropped meanwhile.

## Cause

The settings were read after a copy had counted the rows, and a drop removes them. The counted version could also be read in its kept form, which has no links to the history, and a drop hid that from the check which followed.

## Fix

The description starts over if a drop or a restore came meanwhile. A later version is read only through the history's links.

## Cost

None.

## Test

`KeptVersionsTest.tableThatIsDroppedWhileItsRowsAreCountedIsNotDescribedWithoutItsSettings`, which failed before the fix. The kept form's race was traced by reading, and has no test.
