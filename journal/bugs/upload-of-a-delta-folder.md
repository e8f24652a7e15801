# `almanac upload` loaded a Delta table's deleted rows

Names: upload-of-a-delta-folder
State: fixed

## Who found it

A model, by reading. Another model fixed it.

## How it showed

A Delta table's folder was taken for an export. It also holds the files that its log has removed.

## Cause

`_delta_log` was left out for its name, before the search for folders.

## Fix

Such a folder is refused, as sync refuses it.

## Cost

None.

## Test

`RerunTest.aDeltaTablesFolderIsNotTakenForAnExport`. It failed with the fix taken out.
