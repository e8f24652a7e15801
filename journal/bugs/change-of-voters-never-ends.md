# A change of voters never ends if its newcomer goes away

Names: faults4-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A spare was called in for a lost voter, and was lost before it had caught up. The status then said that the voters were changing for as long as that leader led. The first node returned and never got its vote back, so one more loss stopped all writes.

## Cause

Ratis 3.3.0 gives a silent newcomer up only in `checkStaging`, which runs when the newcomer answers or the leader's queue of events is idle. Commits and barriers keep that queue busy. So `RaftRun.settledVoters` stays empty, and no other change begins.

Ratis also waits for ever for a newcomer that answers heartbeats but takes no entries, since it counts any answer as progress.

## Fix

The sender to a newcomer has Ratis look at it on each turn, and counts only an answer that takes entries. Ratis then gives the change up after its own limit, 5.4 s by default. The leader begins no other for 3 s, since the reconciler plans only between changes.
Stepping down would end the change too, but would stop all writes again and again beside a newcomer that runs and can't be reached.

`cluster add`, `join`, `remove` and the automatic replacement all change the voters by this one path, a member at a time.

## Cost

A newcomer that needs over 5.4 s for one call of entries is given up and called again. It keeps what it has taken.

## Test

In `PointerChangesTest`, `changeOfVotersEndsThoughItsNewcomerGoesAway` grows to three and to five voters, and `changeOfVotersEndsThoughItsNewcomerAnswersOnlyHeartbeats` has the second case.
`changeOfVotersEndsThoughAMemberGoesAwayInItsMidst` stops the newcomer or the leader while both lists of voters are in force. Ratis already handled that.
