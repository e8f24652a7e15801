# One key for a part got 200 and then 409

Names: core1-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A part's first try was slow. Its retry got 200, and the upload committed. The first try then got 409 `upload_closed`.

## Cause

While a part arrives, the builder checks that its upload is open. That refusal went out without a look at the idempotency key.

## Fix

Any refusal of a part now looks at the key first. If that has an outcome, the rest of the body is taken from the parser and hashed, and the try gets the outcome, or 422 if it is another part.

## Cost

A refused part takes one more barrier.

## Test

`LateRetriesTest.slowTryOfAPartGetsTheOutcomeOfItsRetryThoughTheUploadHasEnded`, which failed before the fix.
