# A bucket that was empty for a moment confirmed an edit

Names: oper4-1, emptied-bucket-takes-puts, try-client-2
State: open. It is fixed for a proxy that switches over and back, and not for a balancer that takes two servers in turn

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A proxy sent a second's requests to an empty S3 server. An edit was confirmed, though only that server had its pack, and after a restart the whole table was damaged.

## Cause

[A speed-up](../bucket-in-one-call.md) looked for the bucket's mark beside the put, and assumed that no server changes within 250 ms.

## Fix

The speed-up and its assumption are gone. A put is followed by a look at the mark, and then by one at its own object.

| Option | |
|---|---|
| The mark after the put, as in 0.3.0 | The put reaches the empty server, and the proxy is back for the look |
| The mark and the object side by side | The proxy switches back between the two. A busy committer puts 60 packs a second, so some pair would meet that |
| **The mark, and then the object** | Chosen. Once the mark was seen, the stretch is over, so the object is asked of the real bucket |

The same mistake was in two more calls. A get that the empty server answered was taken for a lost object, and a deletion that it answered for an erasure. Each is now made again once the mark was seen.

## What is left

A second tester, also a model, put nginx in front of the bucket, with an empty server in its pool. The put, the mark and the object then fall on the empty, the real and the empty one, and the edit is confirmed (try-client-2).
No sequence of calls can end that: one request must prove both the object and the bucket. One idea that is not tried is to copy a byte of the object into a multipart upload that only the real bucket knows.

A listing that falls wholly into a stretch still comes back short. Nothing is deleted for that, and the cleaner's next round lists again.

## Cost

An edit waits for three calls in a row, where it waited for one. A miss takes four calls in place of two, and a deletion three in place of two. 

With calls of 20 ms that is at least 60 ms, where it was 29. One run of `experiments/zones/bucket.py`, on four cores that were shared with other tests, gave medians of 125 to 278 ms, and lost none of 32,942 edits. It had no run of 0.4.0 beside it, so it says little of the cost.

## Test

`BrieflyEmptyBucketTest` tries each stretch of requests for a put, a get and a deletion. Five of those 30 cases fail on 23e23281. `balancerThatTakesAnEmptyServerInTurnConfirmsNoPutThere` is expected to fail. It replaces `MarkBesidePutTest`, which tested the speed-up.
