# Every store node failed to sample its metrics

Names: try18-1, try19-2, try21-1
State: fixed

## Who found it

Three independent testers, which are models, on their clusters. Another model fixed it. No release had it.

## How it showed

`almanac_background_failing` was 1 for good, and a store node with further roles lacked their gauges.

## Cause

[The fix that added `ready_but_for_room`](add-store-beside-an-unready-full-one.md) put a flag among the parts of the status, which the sampler all cast to maps.

## Fix

The sampler passes over what is not a part.

## Cost

None.

## Test

`NodeMetricsTest`, which failed without the fix.
