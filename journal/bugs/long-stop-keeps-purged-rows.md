# After a long stop, a follower kept purged rows for another day

Names: long-stop-keeps-purged-rows
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes, and fixed it.

## How it showed

A follower met a last point of 48 hours ago, with a row that had been purged since, and kept it. For that run the point's name and its note of the cluster's time were dated back.

## Cause

An hour without a point counted as one in which nothing had changed, so the point before it stood for it.

## Fix

Such a point goes once the cluster has run for `--keep` hours since. A follower writes a step whenever the cluster's time moves, so a quiet cluster loses nothing by this, nor does one that was down.

## Cost

A follower that returns after more than `--keep` hours has only its new point.

## Test

`RetentionTest.lastPointBeforeALongStopOfTheFollowerLastsNoLongerThanAnother`. The seeded test beside it let the cluster's time run through its long pauses, which is this bug. That time now stands still in them, and its assertions are as before.
