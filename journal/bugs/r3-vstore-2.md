# No token could be stopped while the store was down

Names: r3-vstore-2
State: fixed. No release had it

## Who found it

An independent tester of the fixes, which is a model. The model that had caused it fixed it.

## How it showed

With the store node killed, a revocation got 503, and the token went on reading.

## Cause

The fix of [r2-vlate-2](r2-vlate-2.md) asked the store before it sent any change of a token.

## Fix

A revocation is sent at once. The store is asked before each reply, also that of a retry which finds the token revoked.

## Cost

The caller still gets 503 until the store is back.

## Test

`VettedMapTest.revocationIsSentWithoutTheStoresWordButNotConfirmed`.
