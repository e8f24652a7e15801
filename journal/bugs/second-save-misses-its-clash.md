# An edit that was saved again missed its next clash

Names: grow-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The file had 12.00, a patch set 9.99, and a file agreed. The patch was saved again, and an export came back with its `base`. The next file had 12.00 and `on_clash=file`. It counted no clash, and 9.99 stayed.

## Cause

A place remembers what the previous file had, and what was there before an agreement. Engine and reference model kept both in one field. The export wrote the second there, and the next upload read it as the first.

## Fix

The model has two fields. The engine leaves that value in a note of the former edit, which only an agreement reads.

## Cost

None, and no format changes. A note that 0.2.0 has written in this way [still misses one clash](old-note-misses-its-clash.md).

## Test

`EarlierEditsTest.editThatIsSavedAgainClashesWithTheOldValueHoweverManyExportsCameBack`, for a cell and a row's presence. The two cases with an export failed before the fix.
