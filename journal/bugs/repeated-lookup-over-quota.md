# A slow lookup failed over a quota that only its repeat had broken

Names: links-7
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it on a cluster and fixed it.

## How it showed

Lookups of the Java client over HTTP that took 250 ms failed with `too_many_requests`, though the tenant kept to its `keys_per_second`.

## Cause

A silent batch is repeated after 100 ms. The repeat's refusal came first, counted as the answer, and cancelled the first attempt.

## Fix

While another attempt is open, a reply with `too_many_requests` gives only the rows that it has, and the batch is not repeated further.

## Cost

If the first attempt is at a frozen node, the refusal comes when the batch is late, after a quarter of the deadline. The repeat still counts in the quota.

## Test

`RepeatedBatchTest`, which failed before the fix.
