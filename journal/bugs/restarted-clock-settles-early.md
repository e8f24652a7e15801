# A restarted node's clock lagged, so edits settled early

Names: leads-3; the suspected case of a restarted builder
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

While the cleaner's rounds failed, a committer restarted. An export was sent twice within `settle_hours`, the patch that it repeated settled, and the usual file put the old price back.

## Cause

The shared time is the horizon's, plus what a node saw pass since that moved. A restarted node had seen less, dated the agreement with that, and the cleaner later added the whole outage. A node that hears of a move late, after a pause, lags in the same way.

## Fix

A node dates an upload only while it is in step: it has moved the horizon itself, each later move matched its own time to within 3 s, and the last is under a minute old. Otherwise it first sets the horizon to its own time, so that the time it missed is lost to all.

A separate clock record that ticks each second was dropped, as a new format and a steady load on the log. So was a cap on what a round may add, which would have delayed every settling by that cap. The first try looped when a swap conflicted with its own resend; `CommitsTest` caught that.

## Cost

One swap at a node's first upload, and about one a minute while no cleaner runs. A restart can set the shared time back by the time since the last round, 30 s at most in a sound cluster, so history expires that much later.

## Test

`SettlingTimeTest`, for restarts and for late news, through the committer and through the builder. All four cases failed before the fix.
