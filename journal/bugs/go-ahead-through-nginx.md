# Behind the shipped nginx.conf, the go-ahead came before the base was recorded

Names: conn4-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With the builder paused, an edit was saved after `100 Continue` and before the file was sent. The upload's base included it, and `overwrite_edits=true` ended it.

## Cause

nginx says `100 Continue` by itself when it starts to read a body, and has no setting to wait for the node's.

## Fix

`auth_request` runs before that. For an upload that expects the go-ahead, it sends what the Java client sends to fix a base: the same request under the same key, with the
digest of no file. Only a final answer lets the upload through. After any other, nginx answers 429, 507 or 503, and passes nothing on.

The first try turned a refusal such as `conflict` into `idempotency_key_reused`, since the refusal was stored with that digest. The node now stores none for it.

A 417 was rejected, since curl sends `Expect` unasked for large files, and not every client tries again without it.

## Cost

One more request, and one opened and closed upload, for each such upload. Its 412 shows in the node's counts. A 429, 507 or 5xx at that moment has nginx's words instead of the node's. nginx needs its `auth_request` module, and operators must take the new file.

## Test

`ProxyTest.goAheadComesOnceTheBaseIsRecorded` failed before the fix, and `uploadThatWaitsForTheGoAheadGetsTheNodesOwnAnswer` before the node's part of it. `fileIsNotPassedOnIfItsBaseCouldNotBeRecorded` covers the rest.
