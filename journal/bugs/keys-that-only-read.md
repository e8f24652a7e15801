# Uploads kept going to a builder whose S3 keys could only read

Names: read-only-keys
State: fixed

## Who found it

A model, by reading. Another model showed it on a cluster, and fixed it.

## How it showed

One of two nodes that commit and build had keys without the right to put. The suspicion that the status hides this was wrong: it showed the trouble `call S3` with `403 AccessDenied`, and edits went to the other committer. But uploads to 6 of 10 tables got 503 for the 40 s that they were retried.

## Cause

A node called the bucket writable if it answered any call, and probed it with a listing.

## Fix

After a put gets 403, only a put counts as an answer, and the probe is one. The node then tells the others that it is cut off.

`/health` stays 200, as for any node that is cut off from the store: it still forwards requests and answers lookups.

## Cost

One put a second while that lasts, and an empty object `almanac.probe` in the bucket afterwards.

## Test

`S3FailureTest.keysThatCanOnlyReadSeemUnwritableUntilAPutGetsThrough`, which failed before the fix.
