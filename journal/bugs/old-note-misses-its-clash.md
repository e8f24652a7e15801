# An edit that 0.2.0 saved again misses its next clash after the upgrade

Names: old-note-misses-its-clash
State: open

## Who found it

The model that fixed grow-6, by reading. Another model ran it.

## How it showed

On 0.2.0 a file agreed with a patch, the patch was saved again, and an export came back with its `base`. After the upgrade, a file with the old value and `on_clash=file` counted no clash, and the edit stayed. Without the export, the file won.

## Cause

It is the remainder of [second-save-misses-its-clash](second-save-misses-its-clash.md). That release wrote the value from before the agreement where the previous file's belongs.

## Fix

None was tried. The note doesn't say which of the two it holds.

## Cost

None.

## Test

`PurgedNotesTest.editThatAnEarlierReleaseSavedAgainClashesWithTheOldValue` is expected to fail. Its note was written from that release's code, since no archive has one. The bug was also shown on real processes of 0.2.0 and this build.
