# A purge got 409 for an upload that could no longer commit

Names: purge-refused-for-a-dead-attempt
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After power cuts, 33 of 70 purges were told to wait for an open upload, though the only writer had settled all of its own.

## Cause

An upload in one request keeps its record if its builder dies, or if its client hangs and sends it again elsewhere. The cleaner closes such a record only after two or three rounds, and a purge took every record for a living upload.

## Fix

A purge first aborts each such attempt whose key has its outcome, or whose builder is gone or no longer works on it. While a builder is silent but not yet known to be gone, the purge gets 503.

## Cost

An upload whose builder the purge's node can't reach is aborted a minute or two sooner than before. Its client gets 503 and sends it again.

## Test

`PurgedUploadsTest.attemptThatCanNoLongerCommitHoldsUpNoPurge`, whose three cases failed before the fix.
