# A builder that was cut off from the store kept its tables' uploads

Names: record-3, try5-2, links-4, links-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With one of two builders unable to reach the store, half of all tables got no upload through, from any node. Its merges and its duty as cleaner stayed with it too.

## Cause

Only committers told the others whether they reached the store. A builder that answered pings counted as able.

## Fix

Builders report it too. One that has been cut off for 2 s, while another has not, comes last for all of a builder's work, calls to it are given up, and another takes its accepted uploads over. That costs an upload no attempt. When all are cut off, nothing moves. A bucket is probed once calls to it have gone unanswered for a second, and counts as out of reach if that fails too.

A second tester, also a model, found that an upload in one request still hung with S3, if it had been forwarded before the cut was noticed. The forwarding node now gives it up with 503 after 10 s, as for a silent builder.
One that was sent straight to such a builder had no outcome after 60 s. That builder now answers 503 itself after the same 10 s, and forwards the retry. Its own attempt runs on, under the same key.

A table whose merge had once failed at the sound builder still sent its merges to the one that was cut off, and its edits waited for 45 s. Merges now pass over such a builder. A model showed these two on a cluster.

A mark in the pointer service's map, as for a broken scratch disk, was not used: each of the five places that choose a builder would have had to heed it.

## Cost

An upload that moves starts its build over. The probe of a bucket is a listing, so keys that may read but not write go unnoticed.

## Test

`CutLinksTest.workMovesOffABuilderThatCannotReachTheStoreAndCostsNoAttempt`, which failed before the fix. `uploadStaysWhereItIsWhileNoBuilderReachesTheStore` guards the other side. The bucket has only a test against a scripted server, in `S3FailureTest`.
`mergesAvoidACutOffBuilderThoughOneHasFailedAtTheOther` failed before its fix. So did `CutOffBuilderTest`, for the forwarded upload and the straight one.
