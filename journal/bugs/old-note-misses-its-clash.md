# An edit that 0.2.0 saved again misses its next clash after the upgrade

Names: old-note-misses-its-clash
State: open. No exact fix is possible

## Who found it

The model that fixed grow-6, by reading. Another model ran it.

## How it showed

On 0.2.0 a file agreed with a patch, the patch was saved again, and an export came back with its `base`. After the upgrade, a file with the old value and `on_clash=file` counted no clash, and the edit stayed. Without the export, the file won.

## Cause

It is the remainder of [second-save-misses-its-clash](second-save-misses-its-clash.md). That release wrote the value from before the agreement where the previous file's belongs.

## Fix

None is possible once the history has passed, since the note doesn't say which of the two values it holds. A model ran these histories through the rule in the jar of 0.2.0:

| Version 1 | 2 | 3 | 4 | 5 | A next file with 12 and `on_clash=file` should |
|---|---|---|---|---|---|
| File 12 | Patch 9 | File 9 | Patch 9 | Export with `base` | Clash, and end the edit |
| File 12 | Patch 9 | File 12 | Patch 9 | Export with `base` | Leave the edit |

Both leave the note `08 04 1c 00 02 31 32`, beside the same patch and the same last file. Only version 3 tells them apart, and that is kept for a week at most.
To read the note as a clash would drop a saved edit in the second history, which is also what any plain export with `base` leaves. The present reading loses nothing.

## Cost

None.

## Test

`PurgedNotesTest.editThatAnEarlierReleaseSavedAgainClashesWithTheOldValue` is expected to fail. Its note was written from that release's code, since no archive has one. The bug was also shown on real processes of 0.2.0 and this build.
