# An edit could settle seconds before `settle_hours` had passed

Names: settling-seconds-early
State: fixed

## Who found it

A model, which compared docs/promises.md with the released page. It was shown in the simulation, and not on a cluster.

## How it showed

The committers were paused for 2.5 s, and an odd file that repeats an edit came just afterwards. It came again 1 s before `settle_hours` had passed, and the usual file then put the old value back. Without the pause the edit stays.

## Cause

A node counts the shared time from when it heard of the horizon's last move, and [stays in step](restarted-clock-settles-early.md) if that was up to 3 s late. An agreement that it dates then looks that much older. The released builds had no such bound at all.

Nor was 3 s a bound. Each move was compared only with the one before, so three moves that were heard 2.5, 5 and 7.5 s late left a node in step.

## Fix

A node adds up all that its time has lost since it last set the horizon itself. That sum is its doubt, and above 3 s it sets the horizon again. An agreement is dated at the latest that the time
may be, and its hours must have passed by the earliest. At `settle_hours=0` nothing waits.

A fixed wait of 3 s was dropped. It would hold every edit that long, where the doubt of a calm cluster is its swaps' round trips, and it would not have covered delays that add up.

## Cost

An edit settles late by the doubts of two uploads, 6 s at most. No format changes.

## Test

`SettlingTimeTest.oddFileThatComesAgainInTheLastSecondOfTheHoursCostsNoEdit`. Both cases failed before the fix.
