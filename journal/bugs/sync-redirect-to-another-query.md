# Sync took two files for one if a redirect told them apart only by its query

Names: sync-redirect-to-another-query, r2-vlast-2
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model fixed it.

## How it showed

A link that moved from `?id=1` to `?id=2` was called unchanged if both files had the same tag and time.

## Cause

The place for which validators hold left the query out, since a signed one differs at each request.

## Fix

The query counts, but for the parameters of the usual signatures.

## Cost

A redirect whose query differs in any other parameter at each request costs a whole reading at each pass.

## Test

`SyncTest.redirectWhoseQueryNamesAnotherFileIsFollowedThoughItsTagIsTheSame`. It failed with the fix taken out.
