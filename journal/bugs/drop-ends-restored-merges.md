# Another table of the same name ended a restored table's merges

Names: try-merges-2
State: open. The reported case is fixed, and two rarer ones are left

## Who found it

A tester of [an earlier fix](restore-revives-lapsed-merges.md), which is a model. Another model fixed it.

## How it showed

A table with a standing merge was dropped. Another took its name, had `merge_hours=0`, and was dropped too. After a restore of the first, an older file overwrote its merge.

## Cause

A name has one time up to which merges have lapsed. The second table's drop raised it, and a restore never lowered it. In 0.4.0 a change of the second table's hours did the same.

## Fix

A restore works that time out anew (`ReturningMerges`). It takes the notes from its version up to that table's drop, and those of later tables once a restore has brought an earlier version into them.

To leave the note out for a table without merges would have passed the tester's script, and no more.

## Cost

A restore across a drop reads one more base for each later file.

## What is left

If the history has lost the drop, which takes 24 hours, the restore goes by all notes, as before. So does the undo of a restore's undo. A merge can then still end early by another table's hours, in the first case only if its own are longer than the history.

A third model considered these options, and built none.

| Option | What stands against it |
|---|---|
| Count a later table's time only if it has risen since that table's restore | A change of the hours leaves no trace if the time was already as high, so a merge that it should have ended would stand again |
| Ignore the notes once the history has lost the drop | It revives the merges that the dropped table's own hours have ended, which is [the earlier bug](restore-revives-lapsed-merges.md) |
| Keep a time and the hours for each dropped table whose versions are kept | It is the whole fix. It changes the base's format, and a restored table's merges then come from several such tables |

## Test

`MergeOmissionsTest.hoursOfAnotherTableOfTheNameEndNoneOfThem` and `secondRestoreRevivesNoMergeThatItsOwnTableHasEnded`. The simulation's `MergeHours` leaves out the settings of the time when a merge was away.
`norDoTheyOnceTheRestoreIsTakenBackAndMadeAgain` and `norDoTheyOnceTheDropHasLeftTheHistory` show what is left, and are expected to fail.
