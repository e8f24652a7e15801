# A renewed row expired at once after its committer restarted

Names: suspects-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The only committer was stopped just before rows were due, and started just after. Puts that renewed them for 15 s got 200, and the rows were gone 0.1 s later.

## Cause

A restarted committer knows only the time that the cleaner last stored, and stores that again before it dates an edit. Every other node's time then falls back, by up to 30 s.
A sweep that was waiting for the committer carried the time from before that, and the new deadline was compared with it.

## Fix

The committer clears a key only if it is also due by the committer's own time, read after the entry was. `SteadyClock` promises that no later reading is ahead of a date, so that can't be early.
A key that is passed over keeps its deadline in the pointer, and the next sweep clears it.

The stored time never goes back. A node's estimate still may, and the rule is now written at `SteadyClock`: judge a date only by a time that was read after it. The other readers were checked against it by reading.
The cleaner's windows use only the stored time. An upload reads its terms after the table whose notes it judges.

Two ways to keep every estimate from going back were dropped. Storing the time before each sweep loses a round trip each time, which at one sweep a second would make a day's deadline minutes late.
Capping what a node may add to the stored time would make every deadline of a restarted committer half a minute late, and would stop the time while no cleaner runs.

## Cost

A sweep that finds a committer behind it runs again.

## Test

`ExpiriesTest.editThatIsRenewedAtARestartedCommitterLastsItsTimeAndThenExpires`. Two of its three phases failed without the fix.
