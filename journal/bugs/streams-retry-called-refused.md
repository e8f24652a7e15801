# The retry of a stream was called refused, though its first attempt had just made the table

Names: streams-retry-called-refused
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model fixed it.

## How it showed

The client asked whether the key had an outcome, and then whether the table existed. If the first attempt committed in between, the retry was refused as a stream into an existing table. The fix of pipe-whose-writer-dies brought this.

## Cause

The two answers were of different moments.

## Fix

Before it refuses, the client asks for the outcome again.

## Cost

One more request before that refusal.

## Test

`RetriesTest.retryOfAStreamGetsTheOutcomeOfAnAttemptThatMadeTheTableJustThen`. It failed with the fix taken out.
