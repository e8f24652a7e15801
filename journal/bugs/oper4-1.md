# A bucket that was empty for a moment confirmed an edit

Names: oper4-1, emptied-bucket-takes-puts, try-client-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A proxy sent a second's requests to an empty S3 server. An edit was confirmed, though only that server had its pack, and after a restart the whole table was damaged.

## Cause

[A speed-up](../bucket-in-one-call.md) looked for the bucket's mark beside the put, and assumed that no server changes within 250 ms.

## Fix

The speed-up and its assumption are gone. At first a put was followed by a look at the mark, and then by one at its own object.

| Option | |
|---|---|
| The mark after the put, as in 0.3.0 | The put reaches the empty server, and the proxy is back for the look |
| The mark and the object side by side | The proxy switches back between the two. A busy committer puts 60 packs a second, so some pair would meet that |
| **The mark, and then the object** | Chosen then. Once the mark was seen, the stretch is over, so the object is asked of the real bucket |

The same mistake was in two more calls. A get that the empty server answered was taken for a lost object, and a deletion that it answered for an erasure. Each is now made again once the mark was seen.

## A balancer that takes servers in turn

A second tester, also a model, put nginx in front of the bucket, with an empty server in its pool. The put, the mark and the object then fell on the empty, the real and the empty one, and the edit was confirmed (try-client-2).
No sequence of looks can end that: one answer must show both the object and the bucket.

| Option | |
|---|---|
| Copy the object into a multipart upload that only the real bucket knows | Two calls. But the part would keep purged rows, and the keys would need more rights |
| Put over a placeholder with `If-Match` | A placeholder under the object's name can be read, and a server may ignore the condition |
| Confirm nothing for a while after a look has missed the mark | The first stray put misses nothing |
| **Copy the mark to a stamp beside the object, and list both** | Chosen, and the only one that was run. Only the real server can make the stamp, and the stamp's tag shows the era |

The stamp stays until its object is deleted. Deleting it at once would take a fourth call, and fail a second put of the same name. A release before this one takes stamps for a stranger's keys, so it works beside them, but leaves those of the objects that it deletes.
A tester, which is a model, saw that they stayed for good. A listing now notes each stamp that lacks its object, and the next deletion takes it along: see `BrieflyEmptyBucketTest.stampThatAnEarlierReleaseLeftAloneGoesWithTheNextDeletion`.
One stamp for all packs of a claim would spare most copies, and was not built.

A node that had read the mark could also give one to the empty server as it started. It now makes a mark only if it read none.

Misses, deletions and listings can [still be misled](balancer-misleads-reads-and-deletions.md).

## Cost

An edit waits for three calls in a row, where it waited for one. A miss takes four calls in place of two, and a deletion three in place of two.
The copy and the listing are each billed as a put, so the calculated bill for 4,000 edits a second rises from $3,400 to $7,100 a month. The bucket holds twice as many keys. On SeaweedFS, on an overloaded machine, one run each gave a lone edit a median of 82 ms without stamps and 95 ms with them. That is rough, and Amazon was not tried.

With calls of 20 ms an edit takes at least 60 ms, where it was 29. One run of `experiments/zones/bucket.py`, on four cores that were shared with other tests, gave medians of 125 to 278 ms, and lost none of 32,942 edits. It had no run of 0.4.0 beside it, so it says little of the cost.

## Test

`BrieflyEmptyBucketTest` tries each stretch of requests for a put, a get and a deletion. Five of those 30 cases fail on 23e23281. It replaces `MarkBesidePutTest`, which tested the speed-up.
`balancerThatTakesAnEmptyServerInTurnConfirmsNoPutThere` tries every way of sharing a put's requests between the two servers. It and `nodeThatHasReadTheMarkGivesNoneToAnEmptyServer` fail without the second fix. `S3ObjectStoreTest.stampsShowInNoListingAndGoWithTheirObjects` runs on SeaweedFS.
