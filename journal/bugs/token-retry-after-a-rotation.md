# A retried request for a token was told that its key had made another

Names: backup-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After a recovery or a rotation of the admin token, the same request under the same key got 422 `idempotency_key_reused`.

## Cause

No node stores a token. A retry derives it again from the admin token, and a mismatch was taken for another request.

## Fix

The retry gets 409 `conflict`, with the token's id and the true cause. Giving the token again was dropped: it would have to be derivable without the admin token, from what a backup holds.

## Cost

None. The token still can't be shown again.

## Test

`RevocationsTest.retryOfIssuingAfterARotationIsToldWhichTokenItMade`, which failed before the fix.
