# A malformed AUTH left the connection its earlier token

Names: malformed-auth-keeps-the-token
State: fixed

## Who found it

A tester, which is a model. Another model repeated it on real processes, and fixed it.

## How it showed

After `AUTH` without arguments got its error, lookups were still answered. So they were after too many arguments, a bad `HELLO` with `AUTH`, and an `AUTH` within `MULTI`.

## Cause

The token was dropped only once the new one was checked.

## Fix

It is dropped as soon as the command is seen to be an attempt.

## Cost

None.

## Test

`RespTest.authThatFailsInAnyWayLeavesNoToken`.
