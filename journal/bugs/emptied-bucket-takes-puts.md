# An emptied bucket confirmed writes for up to 5 s

Names: the first remainder of ops1-5
State: fixed

A speed-up [brought it back](oper4-1.md), and was undone.

## Who found it

A model, by reading, while it fixed [the same for store nodes](empty-store-adopted.md). A model showed it and fixed it.

## How it showed

The mark was deleted from a SeaweedFS bucket under a running cluster, and the next edit got 200. If the server is only without its volume, that edit's table names a missing snapshot once the volume is back.

## Cause

A bucket takes any put, and nodes looked at its mark only every 5 s.

## Fix

A node that has held the mark asks for it after each put, and the put fails if it is gone. On the cluster the edit now gets 503. Asking beside the put would be quicker, but a put that is retried could then land after the answer.

## Cost

One `HEAD` after every S3 put, so an edit waits for two requests in a row where it waited for one. Not timed. By calculation it adds $160 a month to the bill in docs/store.md. Store nodes are not touched.

## Test

`S3ObjectStoreTest.putIsNotConfirmedByABucketThatHasLostItsMark`, which failed before the fix.
