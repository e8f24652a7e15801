# On a bucket with jitter, a quiet tenant's edits halved a busy tenant's rate

Names: regions-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The bucket's calls took 20 ms at the median and 200 ms at p99. A tenant made about 1,530 edits a second alone, and about 750 once another made 20. The quiet one's edits took as long either way.

## Cause

The committer took three times the fastest quiet edit for slow, and compared the mean with that. With such jitter the mean was always above it.

## Fix

[The window](../one-admission.md#the-window-for-edits) now follows the mean time of edits on an idle cluster, and the throughput.

## Cost

None that was seen. In one run of the tester's script, the busy tenant made 2,652 edits a second alone and 2,748 beside the quiet one, whose edits took 40 and 39 ms.

## Test

`EditAdmissionTest.quietTenantDoesNotSlowABusyOneOnAStoreWithJitter`.
