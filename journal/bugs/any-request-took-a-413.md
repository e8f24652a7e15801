# Any request under the key of unread JSON got its 413

Names: unread-key
State: fixed

## Who found it

A model, which compared the promises with their earlier text. Another model fixed it.

## How it showed

A batch got 413 from a node that was too small to read it. A put, an upload or a drop under its idempotency key then got that 413 too, where the promise is 422.
The fix of [try12-2](too-small-reads-as-unknown.md) had added that to docs/promises.md as an exception.

## Cause

A request is known by a digest of what it says, which takes parsing it. So the refusal was saved with an empty digest, which matched everything.

## Fix

Every node hashes a keyed write with over 64 KiB of JSON as it was sent: the method, the path, the query, the conditions and the body. No node is too small for less.
The refusal is saved under that digest, and a later request has its outcome only if it has the same. Any other gets 422, also at a node that can't read that one either. The promise has its first text again.

## Cost

One more SHA-256 over such a body. The refused request, written again with other spacing, counts as another and gets 422. Both are refusals.
An outcome's digest has 32 bytes where it was empty, and a request between nodes has one more field. No release wrote the empty digest.
A node that can't read a request still answers 507 if the key has the outcome of one that was read, since other bytes may say the same.

## Tests

`SmallNodesTest.noOtherRequestTakesTheRefusalOfABodyThatANodeCannotHold` of the API, and the test before it, which had demanded the 413. Both failed before the fix.
`SmallNodesTest.largerNodeKnowsTheRequestThatASmallOneCouldNotRead` of the engine has the retry at a node that can read it.
