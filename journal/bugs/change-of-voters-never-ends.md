# A change of voters never ends if its newcomer goes away

Names: faults4-2, pointer-member-hangs-as-it-stops
State: open

## Who found it

An independent tester, which is a model.

## How it showed

A spare was called in for a lost voter, and was lost before it had caught up. The status then said that the voters were changing for as long as that leader led. The first node returned and never got its vote back, so one more loss stopped all writes.

## Cause

Ratis 3.3.0 gives a silent newcomer up only in `checkStaging`, which runs when the newcomer answers or the leader's queue of events is idle. Commits and barriers keep that queue busy. So `RaftRun.settledVoters` stays empty, and no other change begins.

## Fix

None was tried. The leader could step down once a change has made no progress for some elections.

## Test

`PointerChangesTest.changeOfVotersEndsThoughItsNewcomerGoesAway` is expected to fail, and shows faults4-2.
[The deadlock that is left in Ratis's closing](pointer-member-hangs-as-it-stops.md) is another wait of Ratis without an end. No test forces that race.
