# A lookup with a token waited over 3 s for the pointer service

Names: reads-4, record-4
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

With the pointer service silent, a lookup with `min_version` of a table that the node didn't know was refused after 3.0 to 3.3 s, whatever `wait_ms`.

## Cause

Its barriers, and the search for the table's holders, each had a time limit of their own.

## Fix

A lookup gets one `Deadline` when the engine takes it. Barriers are shared, and a lookup waits for one for `wait_ms`, but at least 500 ms. Everything else ends 2 s after the arrival. Without the barrier it is refused as `unavailable`, and never told that the table is missing.

## Cost

A barrier that takes longer than that now gives 503, where the lookup used to be answered late. The check of an API token that the mirror lacks comes earlier, and is outside this deadline.

## Tests

`TimelyLookupsTest.tokenOfAnUnknownTableIsRefusedInTimeWithoutThePointerService`, which failed before the fix, and `nodeThatStartedWithoutThePointerServiceRefusesInTime`.
