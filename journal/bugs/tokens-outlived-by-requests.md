# Revoked and rotated tokens went on working through requests begun earlier

Names: guards-1, guards-10, siblings-4, tokens-outlived-by-requests
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A long poll, or a lookup whose last byte came late, got rows that were written after its token's revocation, even those of a new tenant with the same name. The old admin token made tokens, edited rows and replaced a table after its rotation had ended.

## Cause

A token was checked only when the head of a request came. The check at a commit leaves out the admin's, and RESP checked only before it ran a command.

## Fix

The token is checked again when a JSON body has been read, for each chunk of an upload and at its end, before the reply to a read or a dry run, for each slice of a streamed reply, and once a RESP read has waited.
The reply to a write is never changed, so a committed write can't turn into 401. The refusal of an upload doesn't bind its idempotency key.

That left the admin's writes that had arrived whole, and this file called the bug fixed all the same. Now each write names the admin token that began it by a mark, which is part of that token's hash.
A rotation saves a revoked record under the old mark before it ends, and every swap requires that there is none, as for any token. Waiting for the writes in hand was dropped: a swap without an answer, or an accepted commit, can land after its request has ended.

## Cost

A read of the mirror for each check. The admin's swaps have one more condition. An upload in parts that the old admin token opened must be opened again. An export ends when its token is revoked or replaced.

## Tests

`RevokedRequestsTest`, of which five failed before the fix; the sixth guards the idempotency key. `RotationTest` now finishes two requests after the rotation, and failed before. `RevocationsTest.adminsSwapThatIsOvertakenByARotationFails` and `RotationTest.whatTheOldAdminTokenBeganIsNotCommittedAfterTheRotation` cover the admin's writes.
