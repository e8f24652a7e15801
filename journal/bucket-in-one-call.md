# An edit on a bucket waits for one call

**This was reversed.** A proxy that led to an empty server for a second [had an edit confirmed and its table damaged](bugs/oper4-1.md). The argument below rests on a time within which a fault can't happen.

A model designed and built this, and wrote this page. The machine was shared, so the times are rough. It changes the fix of [an emptied bucket](bugs/emptied-bucket-takes-puts.md).

**Problem.** Each put was followed by a `HEAD` of the bucket's mark, in series. That guards against two things: a server that has come back without its volume, and a second group that has taken the bucket.

| Option | |
|---|---|
| Look only every few seconds | It confirms writes to an emptied bucket, which was the bug |
| Look beside the swap, and hold back only the reply | The swap is then committed, and names a pack that will be gone |
| Put a placeholder ahead of time, and replace it with `If-Match` | It doubles the puts, changes an object, needs conditional writes, and says nothing of a second group |
| **Look beside the put, and again afterwards if the put was repeated or took over 250 ms** | Chosen |

## Why no promise is weaker

- *A second group.* The look is sent after the edit arrived. So an edit that begins after the takeover is never confirmed, as before. One that began earlier could always be confirmed after it, since the swap came after the look.
- *An emptied bucket.* The put and the look are two calls in either design, and both assume that the server doesn't change between them. Before, it could take the put without its volume, and have it back for a look that was retried.
  Now it would have to answer the look, restart without its volume and take the put at its first attempt, all within 250 ms.

Deleting the mark by hand just after a look is like deleting it just after the reply, which no design can prevent.

## The slower of two calls

With a median of 20 ms and a p99 of 200, the slower of two calls has a median of 34 ms, by calculation. With two looks, of which the first counts, it is 26. So a put gets two looks unless others are under way, and any later put's look counts for it too.
A look costs a twelfth of a put.

## Measured

`experiments/zones/bucket.py`, on SeaweedFS behind a proxy, one run each. The times are from sent to confirmed, with 101 tables.

| Each call | Edits a second | Median before | After | p90 before | After |
|---|---|---|---|---|---|
| 20 ms | 10 | 51 ms | 29 ms | 72 ms | 39 ms |
| 20 ms | 500 | 62 | 36 | 71 | 45 |
| 20 ms, p99 200, 0.5% errors | 10 | 78 | 37 | 156 | 96 |
| The same | 500 | 88 | 51 | 205 | 144 |

The target is 35 ms. The p99 with jitter was worse in these runs: 523 and 724 ms, against 381 and 592. The first rests on two edits, and the second was not traced.

What is left is likely the committer's: an edit waits up to half a put for its pack to leave, and a table's swap waits for the pack before it. That was not measured apart.
Since packs leave by the time that a put takes, there are now more: 54 to 69 a second where there were 35 to 42.
