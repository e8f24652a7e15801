# A setting that was put back during its slow save stayed changed

Names: conn5-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

"Uploads replace earlier edits by default" was ticked and saved, and then unticked and saved while the first save waited. The page said "Settings saved", the setting stayed on, and the next file ended the table's edits.

## Cause

The form sent the fields that differed from the stored settings, and knew nothing of a save under way. It also read them only after a request, and not at the click.

## Fix

Save reads the fields at the click, and saves go in turn. A field that is being saved counts as touched, so the next Save sends it too, and it doesn't follow the table meanwhile.

## Cost

None.

## Test

Two in `slips.js`, from "saves a setting that is put back" on. Both failed before the fix.
