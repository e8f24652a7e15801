# A restore after a drop and a new table revived merges whose hours had ended

Names: java4-9
State: fixed

## Who found it

An independent tester of 0.4.0, which is a model. Another model fixed it.

## How it showed

A table with `merge_hours=0` got a merge, was dropped, and was made again by its job. After a restore of the old version, the merge hid the next file's value.

## Cause

A stamp has no deadline of its own. It lapses by the table's hours, and a change of those notes what has lapsed by then. A drop changed the hours without that note.

## Fix

A drop notes what has lapsed. A restore from before a drop also ends the merges whose hours in the dropped table have run out since.
Those that still stand then follow the table's present hours, as after any change of the setting. A deadline in each stamp would have undone the rule that lowering the hours takes effect at once.

The note then [ended merges of earlier tables too](drop-ends-restored-merges.md), so a restore now takes only the notes of the version's own table.

## Cost

A restore that brings merges back reads one base for each file since its version. If the history has lost those, it goes by the drop's note alone.

## Test

`MergeOmissionsTest.mergesOfADroppedTableComeBackWithTheirOwnDeadlines`. The simulation's `MergeHours` has the rule.
