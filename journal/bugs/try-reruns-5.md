# A job's newest merge was dropped after two of its runs had overlapped

Names: try-reruns-5
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A job merged open, closed and open. The first run hung until the second had committed. The third took the first one's key, lost to the second, and exited with 0.

## Cause

The second run ended the first one's record. The first put it back when it gave up, as if nothing had followed.

## Fix

A run that finds its record gone marks it as followed, both when it gives up and when it saves its fingerprint. The same bytes then exit with 8 if anything was written since, and other bytes go on, as they would have without the record.
It can't leave the record out, since a twin with the same key may have ended it, and the rerun would then commit twice.

## Cost

That job exits with 8 until its bytes change, or until `--restart`.

## Test

`RerunTest.aJobsNewestValueIsNotDroppedThoughARunGaveUpAfterTheNextHadCommitted`, whose value that changes back failed before the fix.
