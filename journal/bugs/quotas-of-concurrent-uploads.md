# Uploads that run at once passed a tenant's quotas

Names: guards-known40
State: fixed

## Who found it

The project's own records had it. An independent tester, which is a model, reproduced it. A model fixed it.

## How it showed

With quotas of 2 tables and 1,000,000 bytes, 12 uploads that were committed at once gave 12 tables and 8.2 MB.

## Cause

Use was read off the committed tables by the builder, and the commits of different tables shared no record.

## Fix

The committer has the last word (`Allowances`). A tenant has one record, which divides what is left of its quotas into a share for each committer. A committer takes a share, then measures, and
each swap that makes a table or grows its file spends from the share and requires the record. Whoever needs more begins the record anew, which fences all other spending, and measures again.

Two ways were dropped unbuilt. A counter that each such swap writes would let a tenant commit one upload for each round of the log. Counting open uploads as use would let an abandoned one refuse the nightly file for a day,
so the parts of open uploads still aren't counted, as the docs say.

## Cost

A new record, `room/TENANT`, which the cleaner deletes with the history. A committer's first growth of a tenant takes one more swap, and reads the tenant's snapshots. Near a quota, commits take turns and may get 503. Not timed.

## Test

`HardQuotasTest`: `uploadsThatRunAtOnceStayWithinTheQuotaOfTables`, which was the expected failure, the same for bytes, and `tablesThatAreMadeAtOnceFillTheQuotaExactly`.
`SmallUploadsTest.smallFileTakesOneSwapAndKeepsEdits` now lets the committer's mirror catch up first: it had passed only if a read of the feed came in time.
