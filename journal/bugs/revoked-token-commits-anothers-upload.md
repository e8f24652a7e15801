# A revoked token's commit of another token's upload went through

Names: try8-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Token A opened an upload in parts. Token B committed it, and was revoked while it built. Up to 2.7 s after the revocation's reply, B's file replaced the table.

## Cause

The upload's record named only its opener, and the last swap checked only that token.

## Fix

The record also names the token that committed the parts. The last swap depends on both, for a replace, a merge and `as_edits` alike. A part that B saved before its revocation stays, and goes in only if a valid token commits it.

## Cost

One more field in an upload's record, within format 3.

## Test

`RevocationsTest.uploadIsRefusedIfTheTokenThatCommittedItIsRevokedWhileItBuilds`.
