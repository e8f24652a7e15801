# Another table of the same name ended a restored table's merges

Names: try-merges-2
State: open for merges from before level 7. The rest is fixed

## Who found it

A tester of [an earlier fix](restore-revives-lapsed-merges.md), which is a model. Two other models fixed it.

## How it showed

A table with a standing merge was dropped. Another took its name, had `merge_hours=0`, and was dropped too. After a restore of the first, an older file overwrote its merge.

## Cause

A name has one time up to which merges have lapsed. The second table's drop raised it, and a restore never lowered it. In 0.4.0 a change of the second table's hours did the same.

## Fix

The first fix had a restore work that time out anew from the history (`ReturningMerges`). That failed once the history had lost the drop, and for a restore that was taken back and made again. It stays for merges from before level 7, whose bases can't say more.

From level 7 the base has `Lines`. A table's first merge begins a line, and every version says which line it is on. A drop or a restore sets the line aside with its own time, and a drop adds the table's hours.
A change of the hours reaches only the lines of the table that is there. A restore takes its version's line up again, and reads no history.

| Option that was not taken | What stands against it |
|---|---|
| Count a later table's time only if it has risen since that table's restore | A change of the hours leaves no trace if the time was already as high, so a merge that it should have ended would stand again |
| Ignore the notes once the history has lost the drop | It revives the merges that the dropped table's own hours have ended, which is [the earlier bug](restore-revives-lapsed-merges.md) |
| A time for each range of merges | A restored table has merges of several ranges, and the rule has one time for all |

A restore doesn't bring back an earlier table's settings. Its merges go on with the `merge_hours` that the table shows afterwards.

## Cost

A merged table's base has about 5 more bytes, and about 15 for each line aside. There is at most one more of those than `history_uploads`.

## Test

`MergeOmissionsTest.norDoTheyOnceTheRestoreIsTakenBackAndMadeAgain`, `norDoTheyOnceTheDropHasLeftTheHistory` and `mergesOfADroppedTableStillEndByItsHoursOnceTheDropHasLeftTheHistory` failed without the lines. The tests beside them play both levels.
The simulation's `MergeHours` follows each merge from table to table, and demands the result whatever the history has.
`MergeOmissionsTest.norDoThoseFromBeforeLevel7` is expected to fail.
