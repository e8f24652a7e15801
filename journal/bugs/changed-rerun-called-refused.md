# `Outcome.ofRetry` called a saved upload refused

Names: changed-rerun-called-refused
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it on a cluster and fixed it.

## How it showed

A program uploaded a command's output twice under one idempotency key, and the command printed the time. The first call committed. The second gave `Refused`, which says that no call under the key has written anything.

## Cause

`idempotency_key_reused` was taken for the key's outcome. It says only that an earlier call had other bytes.

## Fix

`Outcome.ofRetry` gives `Unknown` for it, with the refusal as the cause. A plain call and `Outcome.of` still refuse, since there the key was not meant to be an earlier run's.

## Cost

A program that uses one key for two different writes by mistake gets `Unknown` from `ofRetry`, however often it sends the second. The cause's message says why.

## Test

`RetriesTest.rerunThatDiffersFromTheFirstRunIsNotCalledRefused`, which fails without the fix.
